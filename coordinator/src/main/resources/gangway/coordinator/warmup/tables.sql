-- Synthetic tables with every common type, and with values for each encoding. One statement per paragraph.
-- The columns a and b are pseudorandom numbers below a million.
CREATE TABLE kinds DISTRIBUTED REPLICATED AS
SELECT n AS kind_id, 'Kind ' || n AS name, 'class_' || n % 7 AS class, n * 37 % 1000 AS size, n % 3 = 0 AS is_special,
    (n * 7919 % 100000 * 0.0001)::numeric(8, 4) AS factor
FROM generate_series(1, 600) AS n

CREATE TABLE periods DISTRIBUTED REPLICATED AS
SELECT 'S' || n % 5 AS state, date '2020-01-01' + n / 5 * 10 AS first_day,
    CASE WHEN n < 195 THEN date '2020-01-11' + n / 5 * 10 END AS end_day, (n * 7919 * 0.000001)::numeric(12, 6) AS factor
FROM generate_series(0, 199) AS n

CREATE TABLE versions DISTRIBUTED REPLICATED AS
SELECT 1 + n / 6 AS owner_id, date '2020-01-01' + n % 6 * 60 AS first_day,
    CASE WHEN n % 6 < 5 THEN date '2020-03-01' + n % 6 * 60 END AS end_day, n % 7 AS level, (n * 0.0007)::numeric(8, 4) AS factor
FROM generate_series(0, 5999) AS n

CREATE TABLE owners WITH (shards = 2) DISTRIBUTED BY (owner_id) AS
SELECT n AS owner_id, CASE WHEN n % 9 = 0 THEN 'Éé' ELSE 'Owner with a' END || a AS name, 'region ' || a % 21 AS region,
    a % 4 AS level, nullif(n / 8, 0) AS parent_id, (a * 0.97)::numeric(14, 2) AS budget
FROM (SELECT n, (7919::bigint * n * n % 999983)::int AS a FROM generate_series(1, 20000) AS n) AS t

CREATE TABLE facts WITH (shards = 4) DISTRIBUTED BY (fact_id) AS
SELECT n AS fact_id, n * 2654435761 % 1000000000039 AS sparse_id, (1 + a * a * a / 50000000000000)::int AS owner_id,
    (1 + b * b / 1666666667)::int AS kind_id, date '2020-01-01' + (n / 400 + a % 3)::int AS day,
    timestamp '2020-01-01' + (n * 216 + a % 9000) * interval '1 second' AS started_at,
    CASE WHEN b % 10 > 0 THEN timestamp '2020-01-02' + (n * 216 + b / 2) * interval '1 second' END AS ended_at,
    'S' || a % 5 * (b % 7) / 6 AS state, 'K-' || n * 7919 % 100000007 AS code,
    (a % 2000 * (b % 1001) * 0.01)::numeric(12, 2) AS amount, (a % 3001)::int AS quantity, b % 9973 / 99.7::float8 AS ratio,
    a % 11 < 2 AS is_marked,
    CASE a % 9 WHEN 0 THEN 'Alpha beta no. ' WHEN 1 THEN 'gamma, DELTA ü no. ' WHEN 2 THEN 'epsilon ' END || b % 997 AS note
FROM (SELECT n, n * n * 7919 % 999983 AS a, n * n * n % 999979 AS b FROM generate_series(1, 144000::bigint) AS n) AS t

CREATE TABLE details WITH (shards = 4) DISTRIBUTED BY (fact_id) AS
SELECT 1 + n * 2 / 3 + a % 2 AS fact_id, (n % 4)::int AS ordinal, 'type ' || a * a / 111111111112 AS type,
    date '2020-01-01' + (n / 600 + a % 7 * (a % 5))::int AS day, (a % 997 * (a % 503) * 0.01 - 50)::numeric(12, 2) AS amount,
    CASE WHEN a % 13 < 9 THEN (a % 3001 * 0.01)::numeric(5, 2) END AS percentage
FROM (SELECT n, n * n * 7919 % 999983 AS a FROM generate_series(1, 216000::bigint) AS n) AS t

CREATE TABLE events WITH (shards = 4) DISTRIBUTED BY (source_id) AS
SELECT n / 12 + a % 301 AS source_id, n * 9 / 10 + a % 1999 AS fact_id, 'K-' || (n * 9 / 10 + a % 1999) * 7919 % 100000007 AS code,
    timestamp '2020-01-01' + (n * 194 + a % 50021) * interval '1 second' AS time, 'type ' || a % 6 AS type,
    'tag-' || a * a / 1111111112 AS tag, CASE WHEN a % 5 < 3 THEN (a % 797 - 200) / 10::float8 END AS reading
FROM (SELECT n, n * n * 7919 % 999983 AS a FROM generate_series(1, 160000::bigint) AS n) AS t

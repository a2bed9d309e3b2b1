-- Makes a node load the classes of the common messages, operators and types. One statement per paragraph.
CREATE TABLE facts (id bigint, kind int, amount numeric(12, 2), ratio float8, day date, time timestamp, label text)
    WITH (shards = 8) DISTRIBUTED BY (id);

CREATE TABLE kinds (kind int, name text) DISTRIBUTED REPLICATED;

INSERT INTO kinds SELECT n, 'kind ' || n FROM generate_series(0, 99) AS n;

INSERT INTO facts
SELECT n, n % 100, nullif(n % 977, 0), n / 7.0, date '2026-01-01' + n % 365,
       timestamp '2026-01-01' + n * interval '1 minute', 'label ' || n % 10
FROM generate_series(1, 200000) AS n;

INSERT INTO facts VALUES (0, 1, 2.5, 0.5, '2026-01-01', '2026-01-01 12:00', 'label');

SELECT name FROM gangway.nodes WHERE state = 'live';

SELECT * FROM facts WHERE id IN (1, 2, 3) ORDER BY time DESC, label LIMIT 2;

SELECT name, date_trunc('month', time), count(*), sum(amount * 2), round(avg(amount), 2), min(day), max(ratio),
       sum(CASE WHEN label LIKE '%1' OR amount IS NULL THEN 1 ELSE 0 END)
FROM facts JOIN kinds USING (kind)
WHERE day BETWEEN '2026-02-01' AND '2026-03-01' AND label <> 'label 3' AND name > 'kind 2'
GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 1, 2;

SELECT a.label, count(DISTINCT a.kind), sum(coalesce(b.amount, 0)) FILTER (WHERE extract(year FROM b.day) > 2000)
FROM facts a LEFT JOIN facts b ON b.id = a.id + a.kind
WHERE EXISTS (SELECT FROM facts c WHERE c.id = a.id AND c.amount > 10)
GROUP BY 1;

SELECT kind, rank() OVER (PARTITION BY kind % 3 ORDER BY sum(amount)) FROM facts GROUP BY kind
UNION ALL SELECT 0, count(*) FROM facts;

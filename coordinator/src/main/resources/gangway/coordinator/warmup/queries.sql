-- Each statement runs a few operators over several types. :n is a digit from 1 to 3. One statement per paragraph.
-- Key lookups.
SELECT * FROM facts WHERE fact_id IN (:n, 7:n01, 5:n002, 12:n003) ORDER BY fact_id

SELECT f.fact_id, f.code, k.name, f.ended_at - f.started_at, count(*), sum(d.amount), max(d.type)
FROM facts f JOIN kinds k USING (kind_id) LEFT JOIN details d USING (fact_id)
WHERE f.fact_id IN (9:n, 3:n04, 6:n005, 13:n006) GROUP BY 1, 2, 3, 4 ORDER BY 1

SELECT source_id, time, tag, reading, time - lag(time) OVER (PARTITION BY source_id ORDER BY time)
FROM events WHERE source_id IN (:n00, :n555) ORDER BY 1, 2 DESC LIMIT 30

SELECT fact_id, state, note FROM facts WHERE code IN ('K-7919', 'K-:n5838') OR sparse_id = :n

-- Filters and aggregates without keys.
SELECT count(*), count(ended_at), sum(amount), avg(quantity), min(started_at), max(ratio), min(amount), max(day)
FROM facts WHERE day >= date '2020-0:n-01' AND day < date '2020-0:n-01' + interval '5 months' AND state <> 'S:n'

SELECT sum(amount * (1 - percentage / 100)), avg(amount), count(*) FILTER (WHERE amount < 0)
FROM details WHERE type IN ('type 0', 'type :n') AND amount BETWEEN -:n AND :n000 AND percentage IS NOT NULL

SELECT count(*), sum(ratio * quantity) FROM facts
WHERE (owner_id IN (1, 2:n, 30:n, 400:n) OR quantity < :n0 AND is_marked) AND ratio > :n AND kind_id <= :n50

SELECT count(*), min(code), max(note) FROM facts
WHERE day < date '2020-0:n-20' AND (note LIKE '%beta%:n' OR note ILIKE '%delta%' OR note ~ 'no\. [0-9]+:n$' OR code LIKE 'K-:n%')

-- Few groups.
SELECT state, is_marked, count(*), sum(amount), round(avg(amount), 2), sum(quantity), avg(ratio), max(quantity),
    sum(CASE WHEN ended_at > started_at + interval ':n days' THEN 1 ELSE 0 END), count(*) FILTER (WHERE ended_at IS NULL)
FROM facts WHERE started_at >= timestamp '2020-0:n-15' GROUP BY 1, 2 ORDER BY 1, 2

SELECT date_trunc('month', day)::date, type, sum(amount), min(amount), max(amount), count(percentage),
    sum(CASE WHEN ordinal = 0 THEN amount WHEN amount < 0 THEN -amount ELSE 0 END), sum(amount) FILTER (WHERE type = 'type :n')
FROM details WHERE extract(year FROM day) = 2020 AND extract(month FROM day) > :n GROUP BY 1, 2 ORDER BY 1, 2

SELECT tag, extract(hour FROM time), count(*), avg(reading), min(reading), max(time), stddev_samp(reading)
FROM events WHERE time::date BETWEEN '2020-0:n-01' AND '2020-06-30' AND type <> 'type :n'
GROUP BY 1, 2 HAVING count(*) > :n ORDER BY 3 DESC, 1, 2 LIMIT 20

SELECT to_char(day, 'YYYY-MM'), CASE WHEN quantity < :n00 THEN 'low' WHEN quantity < 2000 THEN 'medium' ELSE upper(state) END,
    sum(round(amount / nullif(quantity, 0), 4)), avg(extract(epoch FROM ended_at - started_at) / 3600), var_samp(amount),
    corr(ratio, quantity), max(ended_at - started_at), bool_or(is_marked), sum(greatest(ended_at::date - day, :n))
FROM facts WHERE date_trunc('quarter', day) = date '2020-04-01' GROUP BY 1, 2 ORDER BY 1, 2

SELECT region, level, grouping(region, level), count(*), round(100 * sum(budget) / nullif(sum(abs(budget - :n)), 0), 2)
FROM owners WHERE lower(name) NOT LIKE '%a:n%' GROUP BY ROLLUP (region, level) ORDER BY 1 NULLS FIRST, 2

-- Many groups.
SELECT owner_id, count(*), sum(amount), max(day) FROM facts WHERE quantity > :n00 GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 50

SELECT row_count, count(*), sum(total) FROM (
    SELECT fact_id, count(*) AS row_count, sum(amount) AS total FROM details WHERE day > date '2020-0:n-01' GROUP BY 1) AS t
WHERE total > :n GROUP BY 1 ORDER BY 1

SELECT fact_id, count(*), min(time), max(time), max(tag) FROM events WHERE time < timestamp '2020-0:n-28'
GROUP BY 1 HAVING count(*) > 1 ORDER BY max(time) - min(time) DESC, 1 LIMIT 100

SELECT code, count(*), min(type), sum(reading) FROM events WHERE time >= timestamp '2020-08-0:n'
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

SELECT count(*), max(total) FROM (
    SELECT sparse_id, day, state, sum(quantity) AS total FROM facts WHERE kind_id < :n0 GROUP BY 1, 2, 3) AS t

SELECT owner_id, kind_id, substr(code, 1, 3), avg(amount) FROM facts WHERE state = 'S:n' GROUP BY 1, 2, 3 ORDER BY 4, 1, 2, 3 LIMIT 10

-- DISTINCT and ordered aggregates.
SELECT state, count(DISTINCT owner_id), count(DISTINCT kind_id), count(DISTINCT sparse_id), sum(amount)
FROM facts WHERE day >= date '2020-08-0:n' GROUP BY 1 ORDER BY 1

SELECT type, time::date, count(DISTINCT code), count(DISTINCT tag), count(DISTINCT source_id), count(*)
FROM events WHERE time < timestamp '2020-02-2:n' GROUP BY GROUPING SETS ((type, time::date), (type), ()) ORDER BY 1, 2

SELECT type, count(DISTINCT code || tag), count(DISTINCT split_part(tag, '-', 2)) FROM events WHERE source_id > :n00 GROUP BY 1

SELECT count(DISTINCT fact_id) FROM events WHERE type = 'type :n' OR reading < 0

SELECT kind_id % 50, percentile_cont(0.5) WITHIN GROUP (ORDER BY ratio), percentile_disc(0.9) WITHIN GROUP (ORDER BY amount),
    string_agg(DISTINCT state, ',' ORDER BY state)
FROM facts WHERE day < date '2020-03-0:n' GROUP BY 1 ORDER BY 1

-- Joins.
SELECT k.class, f.state, count(*), sum(f.amount * k.factor), sum(f.quantity * k.size), avg(f.ratio)
FROM facts f JOIN kinds k USING (kind_id) WHERE f.day > date '2020-0:n-10' AND NOT k.is_special GROUP BY 1, 2 ORDER BY 4 DESC

SELECT k.name, d.type, sum(d.amount), sum(coalesce(d.percentage, 0)), count(DISTINCT f.fact_id)
FROM facts f JOIN details d USING (fact_id) JOIN kinds k USING (kind_id)
WHERE f.day BETWEEN date '2020-0:n-01' AND date '2020-07-01' AND f.state IN ('S0', 'S:n') GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 25

SELECT o.owner_id, o.name, o.region, count(*), sum(f.amount) FROM owners o JOIN facts f USING (owner_id)
WHERE o.level <> :n AND f.day >= date '2020-09-0:n' GROUP BY 1, 2, 3, o.budget HAVING sum(f.amount) > o.budget / 100 ORDER BY 5 DESC, 1 LIMIT 20

SELECT f.state, e.type, count(*), avg(e.time - f.started_at), min(e.reading) FROM facts f JOIN events e USING (fact_id)
WHERE f.day < date '2020-05-0:n' AND e.time < timestamp '2020-06-01' AND e.time > f.started_at GROUP BY 1, 2 ORDER BY 1, 2

SELECT e.tag, count(*), count(f.fact_id), sum(f.amount) FROM events e LEFT JOIN facts f ON f.code = e.code AND f.day < date '2020-03-01'
WHERE e.time < timestamp '2020-03-1:n' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

SELECT count(*), sum(a.amount - b.amount) FROM facts a JOIN facts b ON a.sparse_id = b.sparse_id AND a.day = b.day
WHERE a.state = 'S:n' AND b.quantity < 900

SELECT f.state, sum(round(f.amount * p.factor, 2)), sum(f.amount * p.factor * k.factor) FROM facts f JOIN kinds k USING (kind_id)
JOIN periods p ON p.state = f.state AND f.day >= p.first_day AND (f.day < p.end_day OR p.end_day IS NULL)
WHERE f.day > date '2020-08-0:n' GROUP BY 1 ORDER BY 1

SELECT kind_id, count(*), sum(amount) FROM facts f
WHERE day < date '2020-06-0:n' AND EXISTS (SELECT FROM details d WHERE d.fact_id = f.fact_id AND d.amount > :n00)
    AND NOT EXISTS (SELECT FROM events e WHERE e.fact_id = f.fact_id AND e.type = 'type :n')
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

SELECT f.fact_id, f.code, f.amount - coalesce(d.total, 0) AS difference
FROM facts f LEFT JOIN (SELECT fact_id, sum(amount) AS total FROM details GROUP BY 1) AS d USING (fact_id)
WHERE f.day >= date '2020-09-1:n' AND f.owner_id IN (SELECT owner_id FROM owners WHERE level < 2)
    AND f.amount > (SELECT avg(budget) / 1000 FROM owners)
ORDER BY 3 DESC, 1 LIMIT 100

SELECT coalesce(a.region, b.region), count(*), sum(a.budget) FROM owners a FULL JOIN owners b ON a.parent_id = b.owner_id
WHERE a.level IS DISTINCT FROM :n GROUP BY 1 ORDER BY 1

SELECT o.region, count(*), avg(f.amount / nullif(t.average, 0))
FROM facts f JOIN owners o USING (owner_id)
JOIN (SELECT kind_id, state, avg(amount) AS average FROM facts WHERE day < date '2020-0:n-20' GROUP BY 1, 2) AS t USING (kind_id, state)
WHERE f.day >= date '2020-10-0:n' AND (f.amount < t.average OR f.note IS NOT NULL AND o.name > f.note) GROUP BY 1 ORDER BY 1

SELECT p.first_day, count(*), max(f.code) FROM facts f
JOIN periods p ON p.state = f.state AND f.started_at::date BETWEEN p.first_day AND p.first_day + 9 WHERE f.quantity < :n00 GROUP BY 1

SELECT f.state, count(*), sum(f.amount - coalesce(d.total, 0)), count(DISTINCT f.owner_id)
FROM facts f LEFT JOIN (SELECT fact_id, sum(amount) AS total FROM details WHERE ordinal <= :n GROUP BY 1) AS d USING (fact_id)
WHERE f.quantity > :n00 AND f.amount > coalesce(d.total, 0) GROUP BY 1 ORDER BY 1

SELECT f.fact_id, f.owner_id, f.code, sum(round(d.amount * 1.:n, 2)), count(*) FROM facts f JOIN details d USING (fact_id)
WHERE f.day >= date '2020-0:n-01' AND NOT f.is_marked GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1 LIMIT 2000

SELECT f.state, count(*), max(e.reading) FROM events e JOIN facts f ON f.started_at = e.time
WHERE f.day > date '2020-0:n-01' AND f.quantity <> :n GROUP BY 1 ORDER BY 1

SELECT v.level, count(*), sum(f.amount * v.factor) FROM facts f
JOIN versions v ON v.owner_id = f.owner_id AND f.day >= v.first_day AND (v.end_day IS NULL OR f.day < v.end_day)
WHERE extract(isodow FROM f.day) <= 4 + :n AND extract(year FROM f.day) = 2020 GROUP BY 1 ORDER BY 1

SELECT f.code, f.note, k.name, p.factor FROM facts f LEFT JOIN kinds k ON k.kind_id = f.kind_id AND k.is_special
LEFT JOIN periods p ON p.state = f.state AND f.day >= p.first_day AND f.day < coalesce(p.end_day, date '9999-12-31')
WHERE f.owner_id IN (:n, 1:n) AND f.code > 'K-:n' AND f.note !~ '.*no. [0-9]+:n.*' ORDER BY f.day DESC, f.fact_id LIMIT 50

SELECT o.owner_id, o.name, (SELECT max(f.day) FROM facts f WHERE f.owner_id = o.owner_id AND f.is_marked) FROM owners o
WHERE o.level = :n AND o.name NOT IN (SELECT code FROM events WHERE time < timestamp '2020-02-0:n')
ORDER BY o.budget DESC NULLS LAST, 1 LIMIT 100

SELECT e.tag, count(*), count(DISTINCT e.source_id) FROM events e LEFT JOIN details d ON d.fact_id = e.fact_id AND d.type = e.type
WHERE d.fact_id IS NULL AND e.reading IS NOT NULL AND (e.source_id, e.time) > (:n, timestamp '2020-01-01') GROUP BY 1 ORDER BY 2, 1 LIMIT 30

-- Queries that are read twice.
WITH totals AS (SELECT owner_id, date_trunc('month', day) AS month, sum(amount) AS total FROM facts WHERE state <> 'S:n' GROUP BY 1, 2)
SELECT a.owner_id, 100 * (a.total - b.total) / nullif(b.total, 0) FROM totals a
JOIN totals b ON b.owner_id = a.owner_id AND b.month = a.month - interval '1 month' ORDER BY abs(a.total - b.total) DESC, 1 LIMIT 50

WITH totals AS (SELECT code, sum(amount) AS total FROM facts WHERE day < date '2020-04-0:n' GROUP BY 1)
SELECT bucket, count(*), sum(total) / (SELECT sum(total) FROM totals), stddev_pop(total), percentile_cont(0.9) WITHIN GROUP (ORDER BY total)
FROM (SELECT total, ntile(10) OVER (ORDER BY total DESC, code) AS bucket FROM totals) AS t GROUP BY 1 ORDER BY 1

-- Windows, sorts and set operations.
SELECT fact_id, started_at, code, amount FROM facts WHERE quantity > :n ORDER BY started_at DESC, fact_id LIMIT 100

SELECT type, previous_type, count(*), avg(extract(epoch FROM time - previous_time)) FROM (
    SELECT type, time, lag(type) OVER w AS previous_type, lag(time) OVER w AS previous_time FROM events
    WHERE time < timestamp '2020-06-0:n' WINDOW w AS (PARTITION BY fact_id ORDER BY time, source_id)) AS t
WHERE previous_type <> type GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2

SELECT * FROM (SELECT kind_id, code, rank() OVER (PARTITION BY kind_id ORDER BY amount DESC) AS position FROM facts) AS t
WHERE position <= :n ORDER BY 1, 3, 2 LIMIT 500

WITH totals AS (SELECT kind_id, date_trunc('week', started_at) AS week, sum(amount) AS total FROM facts WHERE kind_id < :n00 GROUP BY 1, 2)
SELECT kind_id, week, rank() OVER (PARTITION BY week ORDER BY total DESC), sum(total) OVER w, total - lag(total) OVER w,
    avg(total) OVER (w ROWS 2 PRECEDING), round(total / sum(total) OVER (), 6)
FROM totals WINDOW w AS (PARTITION BY kind_id ORDER BY week) ORDER BY 3, 1, 2 LIMIT 200

SELECT type, count(*) FROM (
    SELECT type, row_number() OVER (PARTITION BY fact_id ORDER BY time DESC, source_id) AS position
    FROM events WHERE time > timestamp '2020-09-0:n') AS t
WHERE position = 1 GROUP BY 1 ORDER BY 1

SELECT tag, max(next_time - time), count(*) FROM (
    SELECT tag, time, lead(time) OVER (PARTITION BY source_id ORDER BY time, type) AS next_time
    FROM events WHERE time < timestamp '2020-03-1:n') AS t
WHERE next_time > time + interval '1 hour' GROUP BY 1 ORDER BY 1

SELECT owner_id FROM facts WHERE state = 'S:n' AND is_marked EXCEPT SELECT owner_id FROM owners WHERE level = 1
UNION ALL SELECT DISTINCT kind_id FROM facts WHERE day = date '2020-0:n-05' ORDER BY 1

SELECT code || '/' || state, day, started_at, amount, note FROM facts WHERE kind_id = :n ORDER BY state, amount DESC, fact_id

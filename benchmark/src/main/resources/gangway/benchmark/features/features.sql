-- inner_join
SELECT v.country, count(*), sum(p.bytes_sent) FROM page_views p JOIN visitors v USING (visitor_id) GROUP BY 1;

-- left_join_on_uuid
SELECT count(*), count(o.order_id), sum(o.amount) FROM page_views p LEFT JOIN orders o USING (session_id);

-- full_join
SELECT count(*), count(v.email), count(o.order_id) FROM visitors v FULL JOIN orders o USING (visitor_id);

-- join_on_text
SELECT count(*), sum(b.bytes_sent) FROM page_views a JOIN page_views b ON a.referrer = b.url WHERE a.is_mobile;

-- join_with_inequality
SELECT count(*), sum(o.amount) FROM orders o
JOIN page_views p ON p.session_id = o.session_id AND p.viewed_at < o.ordered_at;

-- range_join
SELECT c.campaign_id % 10, count(*) FROM page_views p
JOIN campaigns c ON p.viewed_at >= c.starts_at AND p.viewed_at < c.ends_at GROUP BY 1;

-- band_join
SELECT count(*), sum(o.amount) FROM campaigns c
LEFT JOIN orders o ON o.ordered_at BETWEEN c.starts_at - interval '1 hour' AND c.starts_at + interval '1 hour';

-- cross_join
SELECT count(*), sum(p.page_id % c.campaign_id) FROM pages p CROSS JOIN campaigns c;

-- lateral_join
SELECT count(*), sum(o.amount) FROM visitors v,
LATERAL (SELECT amount FROM orders WHERE visitor_id = v.visitor_id ORDER BY ordered_at DESC, order_id LIMIT 2) o;

-- scalar_subquery
SELECT count(*) FROM page_views WHERE load_seconds > (SELECT avg(load_seconds) FROM page_views);

-- correlated_subquery
SELECT count(*) FROM orders o WHERE 2 * amount > (SELECT max(amount) FROM orders WHERE visitor_id = o.visitor_id);

-- in_subquery
SELECT count(*) FROM page_views WHERE session_id IN (SELECT session_id FROM orders WHERE quantity > 5);

-- not_in_subquery
SELECT count(*) FROM orders WHERE session_id NOT IN (SELECT session_id FROM page_views WHERE is_mobile);

-- exists
SELECT count(*) FROM visitors v
WHERE EXISTS (SELECT 1 FROM page_views p WHERE p.visitor_id = v.visitor_id AND p.country <> v.country);

-- not_exists
SELECT count(*) FROM page_views p WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.visitor_id = p.visitor_id);

-- exists_or
SELECT count(*) FROM page_views p WHERE is_mobile OR EXISTS (SELECT 1 FROM orders o WHERE o.visitor_id = p.visitor_id);

-- greater_than_all
SELECT count(*) FROM page_views WHERE revenue > ALL (SELECT amount / 2 FROM orders WHERE order_id % 1000 = 1);

-- shared_with_item
WITH totals AS (SELECT session_id, sum(bytes_sent) AS total FROM page_views GROUP BY 1)
SELECT count(*) FROM totals
WHERE total > (SELECT min(total) * 2 FROM totals) AND total < (SELECT max(total) - 1000 FROM totals);

-- recursion
WITH RECURSIVE referrals AS (
    SELECT visitor_id, 0 AS depth FROM visitors WHERE referred_by IS NULL
    UNION ALL
    SELECT v.visitor_id, depth + 1 FROM visitors v JOIN referrals r ON v.referred_by = r.visitor_id)
SELECT depth, count(*) FROM referrals GROUP BY 1;

-- generate_series
SELECT count(*), sum(n) FROM orders, generate_series(1, quantity) AS g(n);

-- union_all
SELECT count(*), sum(x) FROM (SELECT revenue AS x FROM page_views UNION ALL SELECT amount FROM orders) t;

-- union
SELECT count(*) FROM (SELECT url FROM page_views UNION SELECT referrer FROM page_views) t;

-- intersect
SELECT count(*) FROM (SELECT session_id FROM page_views INTERSECT SELECT session_id FROM orders) t;

-- except_all
SELECT count(*) FROM (SELECT visitor_id FROM page_views EXCEPT ALL SELECT visitor_id FROM orders) t;

-- distinct
SELECT count(*) FROM (SELECT DISTINCT visitor_id, user_agent FROM page_views) t;

-- distinct_on
SELECT count(*), sum(page_id)
FROM (SELECT DISTINCT ON (visitor_id) page_id FROM page_views ORDER BY visitor_id, viewed_at DESC, view_id) t;

-- group_by_text
SELECT url, count(*) FROM page_views GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- group_by_uuid
SELECT session_id, sum(bytes_sent) FROM page_views GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- group_by_double
SELECT round(load_seconds * 100), count(*), avg(load_seconds) FROM page_views GROUP BY 1 ORDER BY 1 LIMIT 10;

-- text_minimum
SELECT search_phrase, min(url), max(user_agent) FROM page_views GROUP BY 1 ORDER BY 2, 1 LIMIT 10;

-- count_distinct
SELECT count(DISTINCT visitor_id) FROM page_views;

-- grouped_count_distinct
SELECT page_id, count(DISTINCT visitor_id), count(*) FROM page_views GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- several_distinct_aggregates
SELECT country, count(DISTINCT visitor_id), count(DISTINCT session_id), count(DISTINCT search_phrase), sum(revenue)
FROM page_views GROUP BY 1;

-- filtered_aggregates
SELECT country, count(*) FILTER (WHERE is_mobile), sum(revenue) FILTER (WHERE load_seconds < 1), bool_or(is_mobile)::integer
FROM page_views GROUP BY 1;

-- rollup
SELECT count(*), sum(views) FROM (
    SELECT count(*) AS views FROM page_views GROUP BY ROLLUP (country, is_mobile, page_id)) t;

-- cube_with_distinct
SELECT country, is_mobile::integer, count(DISTINCT visitor_id) FROM page_views GROUP BY CUBE (country, is_mobile);

-- statistics
SELECT country, stddev(load_seconds), corr(load_seconds, bytes_sent), var_pop(bytes_sent)::float8, stddev(revenue)::float8
FROM page_views GROUP BY 1;

-- median
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY load_seconds) FROM page_views;

-- grouped_percentiles
SELECT country, percentile_cont(0.5) WITHIN GROUP (ORDER BY load_seconds),
    percentile_cont(0.99) WITHIN GROUP (ORDER BY load_seconds), percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes_sent)
FROM page_views GROUP BY 1;

-- mode
SELECT is_mobile::integer, mode() WITHIN GROUP (ORDER BY country) FROM page_views GROUP BY 1;

-- string_agg
SELECT max(path), sum(length(path)) FROM (
    SELECT string_agg(country, '>' ORDER BY viewed_at, view_id) AS path FROM page_views GROUP BY session_id) t;

-- array_agg
SELECT sum(pages[1]) FROM (SELECT array_agg(page_id ORDER BY view_id) AS pages FROM page_views GROUP BY visitor_id) t;

-- sort_by_double
SELECT view_id FROM page_views ORDER BY load_seconds, view_id OFFSET :row_count - 10;

-- sort_by_text
SELECT view_id, url FROM page_views ORDER BY url DESC, view_id OFFSET :row_count - 10;

-- sort_by_several_keys
SELECT view_id FROM page_views ORDER BY user_agent, revenue NULLS FIRST, session_id, view_id OFFSET :row_count - 10;

-- top_n
SELECT view_id, url, user_agent FROM page_views ORDER BY load_seconds DESC, view_id LIMIT 100;

-- top_n_by_text
SELECT view_id, url FROM page_views ORDER BY url, view_id LIMIT 10 OFFSET 1000;

-- latest_rows
SELECT view_id, url, user_agent FROM page_views ORDER BY viewed_at DESC, view_id LIMIT 100;

-- row_number_filter
SELECT count(*), sum(view_id) FROM (
    SELECT view_id, row_number() OVER (PARTITION BY page_id ORDER BY load_seconds DESC, view_id) AS n FROM page_views) t
WHERE n <= 3;

-- global_rank
SELECT sum(r) FROM (SELECT rank() OVER (ORDER BY bytes_sent) AS r FROM page_views) t;

-- ranks
SELECT sum(r), sum(n) FROM (
    SELECT dense_rank() OVER w AS r, ntile(10) OVER w AS n FROM page_views
    WINDOW w AS (PARTITION BY country ORDER BY bytes_sent)) t;

-- lag
SELECT count(*) FROM (
    SELECT viewed_at - lag(viewed_at) OVER (PARTITION BY session_id ORDER BY viewed_at) AS gap FROM page_views) t
WHERE gap > interval '5 minutes';

-- running_sum
SELECT sum(s) FROM (SELECT sum(bytes_sent) OVER (PARTITION BY visitor_id ORDER BY view_id) AS s FROM page_views) t;

-- partition_total
SELECT count(*) FROM (SELECT load_seconds, avg(load_seconds) OVER (PARTITION BY country) AS mean FROM page_views) t
WHERE load_seconds > mean;

-- moving_frame
SELECT sum(a), sum(m) FROM (
    SELECT avg(load_seconds) OVER w AS a, max(bytes_sent) OVER w AS m FROM page_views
    WINDOW w AS (PARTITION BY page_id ORDER BY view_id ROWS 99 PRECEDING)) t;

-- range_frame
SELECT sum(n) FROM (
    SELECT count(*) OVER (PARTITION BY page_id ORDER BY viewed_at RANGE interval '1 day' PRECEDING) AS n FROM page_views) t;

-- numeric_arithmetic
SELECT sum(amount * quantity * 1.19), sum(round(amount * 0.175, 2)), max(abs(amount - 100)) FROM orders;

-- numeric_division
SELECT sum(revenue / page_id)::float8, avg(bytes_sent / 1024.0)::float8 FROM page_views;

-- mathematics
SELECT sum(ln(load_seconds + 1)), sum(sqrt(bytes_sent)), sum(power(load_seconds, 2)), sum(floor(load_seconds))
FROM page_views;

-- conditionals
SELECT CASE WHEN load_seconds < 0.5 THEN 'fast' WHEN is_mobile THEN 'mobile' ELSE coalesce(country, 'none') END,
    sum(greatest(bytes_sent, 1000)), count(nullif(page_id, 1))
FROM page_views GROUP BY 1;

-- casts
SELECT max(bytes_sent::text), sum(load_seconds::numeric(10, 3)), max(session_id::text), max(viewed_at::date::text)
FROM page_views;

-- like
SELECT count(*) FROM page_views WHERE url LIKE '%cart%' AND referrer NOT LIKE '%.com/b%';

-- ilike
SELECT count(*) FROM page_views WHERE url ILIKE '%Cart%ref=_1%';

-- regex_match
SELECT count(*) FROM page_views WHERE url ~ '.*/(cart|search)-[a-z]+/[0-9]*7\?.*';

-- regex_replace
SELECT regexp_replace(referrer, '^https?://(?:www\.)?([^/]+)/.*$', '\1'), count(*) FROM page_views GROUP BY 1;

-- substrings
SELECT sum(length(url)), max(substring(url, 9, 20)), max(right(url, 5)), sum(strpos(url, '?')) FROM page_views;

-- split_part
SELECT split_part(url, '/', 3), count(*) FROM page_views GROUP BY 1;

-- text_transforms
SELECT max(upper(url)), max(replace(url, 'https://', '')), max(trim(search_phrase)), max(lpad(search_phrase, 30, '.'))
FROM page_views;

-- concatenation
SELECT max(country || ':' || url), max(concat_ws('/', country, search_phrase, page_id)) FROM page_views;

-- md5
SELECT max(md5(url)) FROM page_views;

-- json_field
SELECT properties::json ->> 'experiment', count(*) FROM page_views GROUP BY 1;

-- unnest
SELECT word, count(*) FROM (SELECT unnest(string_to_array(search_phrase, ' ')) AS word FROM page_views) t GROUP BY 1;

-- date_trunc
SELECT date_trunc('week', viewed_at)::date, extract(hour FROM viewed_at), count(*) FROM page_views GROUP BY 1, 2;

-- intervals
SELECT max((viewed_at + interval '1 month')::date), sum(extract(epoch FROM viewed_at - timestamp '2026-01-01'))::float8
FROM page_views;

-- self_join_by_days
SELECT count(*), sum(a.amount) FROM orders a JOIN orders b
ON a.visitor_id = b.visitor_id AND a.quantity = b.quantity AND a.order_id < b.order_id
    AND abs(a.ordered_at::date - b.ordered_at::date) <= 1;

-- self_join_by_seconds
SELECT count(*) FROM orders a JOIN orders b
ON a.visitor_id = b.visitor_id AND a.order_id < b.order_id AND abs(extract(epoch FROM b.ordered_at - a.ordered_at)) / 3600 < 24
WHERE a.quantity = 1 AND b.quantity = 1;

-- self_join_by_ratio
SELECT count(*) FROM orders a JOIN orders b
ON a.visitor_id = b.visitor_id AND a.order_id <> b.order_id AND b.amount BETWEEN a.amount * 0.99 AND a.amount * 1.01
WHERE a.quantity = 1 AND b.quantity = 1;

-- case_of_constants
SELECT CASE page_id {{1000 WHEN # THEN 'page #'}} ELSE 'other' END, count(*) FROM page_views GROUP BY 1;

-- case_of_ranges
SELECT CASE {{500 WHEN bytes_sent < #000 AND is_mobile THEN # WHEN bytes_sent < #500 THEN -#}} END, count(*)
FROM page_views GROUP BY 1;

-- case_of_products
SELECT sum(CASE page_id {{200 WHEN # THEN revenue * #}} ELSE revenue END) FROM page_views;

-- conditional_sums
SELECT * FROM (
    SELECT t.country, sum(CASE WHEN t.quantity = 1 THEN t.amount ELSE 0 END) AS single,
        sum(CASE WHEN t.referred_by IS NULL THEN 0 ELSE 1 END) AS referred,
        sum(t.amount * CASE WHEN t.quantity > 10 THEN 0.875 WHEN t.quantity > 5 THEN 0.9 ELSE 1 END) AS discounted
    FROM (SELECT o.*, v.country, v.referred_by FROM orders o JOIN visitors v ON v.visitor_id = o.visitor_id) t
    GROUP BY 1) u;

-- tiered_sums
SELECT country, sum(least(revenue, 100) * 0.02 + greatest(revenue - 100, 0) * 0.01), sum(abs(coalesce(revenue, 0) - 5))
FROM page_views GROUP BY 1;

-- pivot_table
SELECT is_mobile::integer, {{50 sum(CASE WHEN page_id = # THEN revenue ELSE 0 END),}} count(*) FROM page_views GROUP BY 1;

-- wide_table_row
SELECT * FROM surveys WHERE survey_id = 7;

-- wide_table_aggregates
SELECT choice_1, {{799 sum(rating_#),}} count(*) FROM surveys GROUP BY 1;

-- wide_text_result
SELECT view_id, url, referrer, user_agent, search_phrase, country, revenue FROM page_views WHERE view_id <= 20000;

-- time_zones
SELECT (viewed_at AT TIME ZONE 'UTC' AT TIME ZONE 'America/New_York')::date, count(*) FROM page_views GROUP BY 1;

-- copy_out
COPY (SELECT view_id, session_id, viewed_at, url, revenue FROM page_views WHERE view_id % 10 = 0) TO STDOUT (FORMAT csv, HEADER false);

-- create_table_as
CREATE TABLE mobile_views AS SELECT * FROM page_views WHERE is_mobile AND page_id % 2 = 0;
SELECT count(*), sum(bytes_sent), max(url) FROM mobile_views;

-- insert_select
INSERT INTO mobile_views SELECT * FROM page_views WHERE is_mobile AND page_id % 2 = 1;
SELECT count(*), sum(bytes_sent), max(url) FROM mobile_views;

-- update
UPDATE mobile_views SET bytes_sent = bytes_sent + 1 WHERE view_id % 10 = 0;
SELECT count(*), sum(bytes_sent), max(url) FROM mobile_views;

-- delete
DELETE FROM mobile_views WHERE load_seconds > 2;
SELECT count(*), sum(bytes_sent), max(url) FROM mobile_views;

-- drop_table
DROP TABLE mobile_views;
SELECT count(*) FROM information_schema.tables WHERE table_name = 'mobile_views';

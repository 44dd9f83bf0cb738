"""A shop's tables, and the queries that analysts ask of them. None of them is a tile of the benchmark."""

SCHEMA = {
    "customers": "(customer_id BIGINT PRIMARY KEY, email TEXT, segment TEXT, signed_up DATE)",
    "sales": """(sale_id BIGINT PRIMARY KEY, customer_id BIGINT, product_id INT, region TEXT, sold_at TIMESTAMP NOT NULL,
        quantity INT, price NUMERIC(12,2), cost NUMERIC(12,2), weight FLOAT8, url TEXT) WITH (order_by = 'sold_at')""",
    "shipments": "(shipment_id BIGINT PRIMARY KEY, sale_id BIGINT, carrier TEXT, fee NUMERIC(12,2))",
    "events": "(event_id BIGINT PRIMARY KEY, payload JSONB)",
}


def generators(sales: int) -> dict[str, str]:
    """For each table, the query by which DuckDB makes its rows."""

    def draw(salt: int, below: int) -> str:
        return f"(hash(i * 16 + {salt}) % {below})::BIGINT"

    customers = sales // 10
    return {
        "customers": f"""SELECT i AS customer_id, substr(md5(i::TEXT), 1, 12) || '@mail' || {draw(0, 500)} || '.example' AS email,
            'segment-' || {draw(1, 8)} AS segment, DATE '2020-01-01' + {draw(2, 1800)}::INT AS signed_up FROM range({customers}) t(i)""",
        "sales": f"""SELECT i AS sale_id, {draw(3, customers)} AS customer_id, {draw(4, 20000)}::INT AS product_id,
            'region-' || {draw(5, 50)} AS region, TIMESTAMP '2025-01-01' + to_microseconds(i * {365 * 86400 * 10**6 // sales}) AS sold_at,
            1 + {draw(6, 10)}::INT AS quantity, ((100 + {draw(7, 50000)}) * 0.01)::NUMERIC(12,2) AS price,
            ((100 + {draw(8, 30000)}) * 0.01)::NUMERIC(12,2) AS cost, {draw(9, 10**9)} / 1e7 AS weight,
            'https://shop.example/c' || {draw(10, sales // 5)} % 100 || '/' || md5({draw(10, sales // 5)}::TEXT) AS url FROM range({sales}) t(i)""",
        "shipments": f"""SELECT i AS shipment_id, {draw(11, sales)} AS sale_id, 'carrier-' || {draw(12, 12)} AS carrier,
            ({draw(13, 3000)} * 0.01)::NUMERIC(12,2) AS fee FROM range({sales // 2}) t(i)""",
        "events": f"""SELECT i AS event_id, json_object('kind', 'kind-' || {draw(14, 20)}, 'ms', {draw(15, 5000)}, 'session', md5(i::TEXT),
            'device', json_object('os', 'os-' || {draw(0, 5)}, 'version', {draw(1, 30)})) AS payload FROM range({sales // 5}) t(i)""",
    }


ORDINARY = {
    "money_sums": "SELECT region, sum(price * quantity), sum((price - cost) * quantity) / sum(price * quantity) FROM sales GROUP BY 1 ORDER BY 1",
    "money_ratio_filter": "SELECT count(*), sum(price) FROM sales WHERE price / cost > 1.2345678",
    "money_ratio_average": "SELECT region, avg((price - cost) / price) FROM sales GROUP BY 1 ORDER BY 1",
    "float_sums": "SELECT region, sum(weight * quantity), avg(weight), stddev_samp(weight) FROM sales GROUP BY 1 ORDER BY 1",
    "percentiles": """SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY weight), percentile_cont(0.99) WITHIN GROUP (ORDER BY weight)
        FROM sales GROUP BY 1 ORDER BY 1""",
    "string_groups": "SELECT url, count(*) AS n, avg(quantity) FROM sales GROUP BY 1 ORDER BY n DESC, url LIMIT 20",
    "distinct_strings": "SELECT region, count(DISTINCT url) FROM sales GROUP BY 1 ORDER BY 1",
    "text_search": "SELECT split_part(url, '/', 4), count(*) FROM sales WHERE url ILIKE '%ABC%' GROUP BY 1 ORDER BY 1",
    "json_fields": """SELECT payload->>'kind', count(*), sum((payload->>'ms')::INT) FROM events
        WHERE (payload->'device'->>'os') = 'os-1' GROUP BY 1 ORDER BY 1""",
    "large_join": """SELECT carrier, segment, count(*), sum(price - fee) FROM shipments h JOIN sales s ON s.sale_id = h.sale_id
        JOIN customers c ON c.customer_id = s.customer_id GROUP BY 1, 2 ORDER BY 1, 2""",
    "anti_join": "SELECT region, count(*) FROM sales s WHERE NOT EXISTS (SELECT 1 FROM shipments h WHERE h.sale_id = s.sale_id) GROUP BY 1 ORDER BY 1",
    "window_lag": """SELECT count(*), sum(price - earlier) FROM
        (SELECT price, lag(price) OVER (PARTITION BY customer_id ORDER BY sold_at) AS earlier FROM sales) t WHERE price < earlier""",
    "top_per_group": """SELECT region, sale_id, price FROM (SELECT region, sale_id, price,
        row_number() OVER (PARTITION BY region ORDER BY price DESC, sale_id) AS place FROM sales) t WHERE place <= 3 ORDER BY 1, 2""",
}
EXPORT = "SELECT sale_id, customer_id, region, sold_at, quantity, price, url FROM sales WHERE sale_id < 1000000"
COLD = "SELECT region, count(*), sum(price) FROM sales GROUP BY 1 ORDER BY 1"

BANDS = ", ".join(
    f"""CASE WHEN (SELECT count(*) FROM sales WHERE {band}) > 1000 * {low} THEN (SELECT avg(price) FROM sales WHERE {band})
        ELSE (SELECT avg(cost) FROM sales WHERE {band}) END"""
    for low in range(1, 10, 2)
    for band in [f"quantity BETWEEN {low} AND {low + 1}"]
)
# The kinds of query for which a plain plan is many times slower than a good one.
CLIFFS = {
    "two_medians": """SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY price::FLOAT8),
        percentile_cont(0.5) WITHIN GROUP (ORDER BY weight) FROM sales GROUP BY 1 ORDER BY 1""",
    "product_percentiles": """SELECT product_id, percentile_disc(0.5) WITHIN GROUP (ORDER BY price),
        percentile_disc(0.75) WITHIN GROUP (ORDER BY cost), count(*) FROM sales GROUP BY 1 ORDER BY 1 LIMIT 20""",
    "overall_percentiles": """SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY weight),
        percentile_cont(0.95) WITHIN GROUP (ORDER BY weight), percentile_cont(0.9) WITHIN GROUP (ORDER BY quantity) FROM sales""",
    "distinct_counts": """SELECT region, count(DISTINCT customer_id), count(DISTINCT product_id), sum(price), avg(weight) FROM sales
        GROUP BY 1 ORDER BY 1""",
    "joined_distinct_counts": """SELECT segment, count(DISTINCT s.customer_id), count(DISTINCT product_id), count(DISTINCT region), count(*)
        FROM sales s JOIN customers c ON c.customer_id = s.customer_id GROUP BY 1 ORDER BY 1""",
    "daily_customers": "SELECT sold_at::DATE, count(DISTINCT customer_id) FROM sales GROUP BY 1 ORDER BY 1",
    "latest_by_number": """SELECT count(*), sum(price), max(sale_id) FROM (SELECT price, sale_id,
        row_number() OVER (PARTITION BY customer_id ORDER BY sold_at DESC) AS place FROM sales) t WHERE place = 1""",
    "latest_distinct_on": """SELECT count(*), sum(price), max(sale_id), min(region) FROM
        (SELECT DISTINCT ON (customer_id) price, sale_id, region FROM sales ORDER BY customer_id, sold_at DESC) t""",
    "latest_of_few": """SELECT DISTINCT ON (product_id) product_id, sale_id, price FROM sales
        ORDER BY product_id, sold_at DESC LIMIT 100""",
    "cohorts": """WITH firsts AS (SELECT customer_id, date_trunc('month', min(sold_at)) AS cohort FROM sales GROUP BY 1)
        SELECT cohort, date_trunc('month', sold_at), count(DISTINCT s.customer_id)
        FROM sales s JOIN firsts f ON f.customer_id = s.customer_id GROUP BY 1, 2 ORDER BY 1, 2""",
    "funnel_in_order": """SELECT count(seen), count(*) FILTER (WHERE tried > seen), count(*) FILTER (WHERE tried > seen AND bought > tried)
        FROM (SELECT min(sold_at) FILTER (WHERE quantity <= 5) AS seen, min(sold_at) FILTER (WHERE quantity BETWEEN 6 AND 8) AS tried,
        min(CASE WHEN quantity > 8 THEN sold_at END) AS bought FROM sales GROUP BY customer_id) t""",
    "funnel_by_counts": """SELECT date_trunc('month', sold_at), count(DISTINCT customer_id),
        count(DISTINCT customer_id) FILTER (WHERE quantity > 5), count(DISTINCT CASE WHEN quantity > 8 THEN customer_id END)
        FROM sales GROUP BY 1 ORDER BY 1""",
    "sessions": """WITH gaps AS (SELECT customer_id, sold_at, price, CASE WHEN sold_at - lag(sold_at)
            OVER (PARTITION BY customer_id ORDER BY sold_at) <= INTERVAL '30 days' THEN 0 ELSE 1 END AS is_new FROM sales),
        numbered AS (SELECT customer_id, price, sum(is_new) OVER (PARTITION BY customer_id ORDER BY sold_at) AS visit FROM gaps)
        SELECT count(*), max(n), max(spent) FROM (SELECT count(*) AS n, sum(price) AS spent FROM numbered GROUP BY customer_id, visit) t""",
    "share_of_total": """SELECT count(*) FROM (SELECT price, sum(price) OVER (PARTITION BY customer_id) AS total FROM sales) t
        WHERE price * 4 > total""",
    "moving_average": """SELECT max(recent) FROM (SELECT avg(weight)
        OVER (PARTITION BY product_id ORDER BY sold_at ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) AS recent FROM sales) t""",
    "case_of_subqueries": f"SELECT {BANDS}",
    "json_paths": """SELECT json_extract_path_text(payload::JSON, 'kind'), max(payload->>'session'),
        avg((payload->'device'->>'version')::INT) FROM events GROUP BY 1 ORDER BY 1""",
    "text_functions": """SELECT upper(split_part(url, '/', 4)), max(length(replace(url, 'shop', 'store'))), sum(position('ab' IN url))
        FROM sales GROUP BY 1 ORDER BY 1""",
}

-- What `--views` declares for the analysts. They suit `slope` and `model`, where players and items are few.

CREATE MATERIALIZED VIEW statuses AS
SELECT date_trunc('minute', created_at) AS minute, status, count(*) AS orders, sum(amount_cents) AS cents, sum(tag) AS tags
FROM orders GROUP BY 1, 2;

CREATE MATERIALIZED VIEW game_statuses AS
SELECT game_id, date_trunc('hour', created_at) AS hour, status, count(*) AS orders, sum(amount_cents) AS cents, sum(tag) AS tags
FROM orders GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW market_statuses AS
SELECT country, date_trunc('hour', created_at) AS hour, platform, status, count(*) AS orders, sum(amount_cents) AS cents, sum(tag) AS tags, sum(amount_cents - discount_cents) AS net
FROM orders GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW game_markets AS
SELECT game_id, date_trunc('hour', created_at) AS hour, country, platform, count(*) AS orders, sum(amount_cents - discount_cents) AS net
FROM orders GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW country_games AS
SELECT country, date_trunc('hour', created_at) AS hour, game_id, sum(amount_cents) AS cents, count(*) FILTER (WHERE status = 'refunded') AS refunds
FROM orders GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW game_coupons AS
SELECT game_id, date_trunc('hour', created_at) AS hour, coupon, count(*) AS orders, sum(discount_cents) AS discounts
FROM orders WHERE coupon LIKE 'WINTER%' GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW country_coupons AS
SELECT country, date_trunc('hour', created_at) AS hour, coupon, count(*) AS orders, sum(discount_cents) AS discounts
FROM orders WHERE coupon LIKE 'WINTER%' GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW item_sales AS
SELECT date_trunc('hour', created_at) AS hour, item_id, sum(quantity) AS units, sum(amount_cents) AS cents
FROM orders GROUP BY 1, 2;

CREATE MATERIALIZED VIEW game_items AS
SELECT game_id, date_trunc('hour', created_at) AS hour, item_id, sum(quantity) AS units, sum(amount_cents) AS cents
FROM orders GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW country_items AS
SELECT country, date_trunc('hour', created_at) AS hour, item_id, sum(quantity) AS units, sum(amount_cents) AS cents
FROM orders GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW platform_amounts AS
SELECT platform, date_trunc('day', created_at) AS day, amount_cents, status, count(*) AS orders, sum(tag) AS tags
FROM orders GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW player_sales AS
SELECT date_trunc('hour', created_at) AS hour, player_id, count(*) AS orders, sum(amount_cents) AS cents
FROM orders GROUP BY 1, 2;

CREATE MATERIALIZED VIEW hourly_buyers AS
SELECT date_trunc('hour', created_at) AS hour, platform, count(DISTINCT player_id) AS buyers
FROM orders GROUP BY 1, 2;

CREATE MATERIALIZED VIEW waiting AS
SELECT date_trunc('hour', created_at) AS hour, date_trunc('hour', updated_at) AS updated, source_id, count(*) AS orders
FROM orders WHERE status IN ('paid', 'shipped') GROUP BY 1, 2, 3;

-- For a least amount: the whole bins come from these, and the one that it cuts is scanned.

CREATE MATERIALIZED VIEW platform_markets AS
SELECT platform, date_trunc('hour', created_at) AS hour, least(amount_cents / 125, 12 + amount_cents / 500, 21 + amount_cents / 2000, 31) AS bin,
       country, count(*) AS orders, sum(amount_cents - discount_cents) AS net
FROM orders GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW platform_games AS
SELECT platform, date_trunc('hour', created_at) AS hour, least(amount_cents / 125, 12 + amount_cents / 500, 21 + amount_cents / 2000, 31) AS bin,
       game_id, sum(amount_cents) AS cents, count(*) FILTER (WHERE status = 'refunded') AS refunds
FROM orders GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW platform_items AS
SELECT platform, date_trunc('hour', created_at) AS hour, least(amount_cents / 125, 12 + amount_cents / 500, 21 + amount_cents / 2000, 31) AS bin,
       item_id, sum(quantity) AS units, sum(amount_cents) AS cents
FROM orders GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW platform_statuses AS
SELECT platform, date_trunc('hour', created_at) AS hour, least(amount_cents / 125, 12 + amount_cents / 500, 21 + amount_cents / 2000, 31) AS bin,
       status, sum(amount_cents) AS cents, sum(tag) AS tags
FROM orders GROUP BY 1, 2, 3, 4;

-- Each game's greatest amount is nearly always among the large orders.

CREATE MATERIALIZED VIEW game_maximums AS
SELECT game_id, date_trunc('hour', created_at) AS hour, max(amount_cents) AS most
FROM orders WHERE amount_cents >= 10000 GROUP BY 1, 2;

CREATE MATERIALIZED VIEW country_maximums AS
SELECT country, date_trunc('hour', created_at) AS hour, game_id, max(amount_cents) AS most
FROM orders WHERE amount_cents >= 10000 GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW platform_maximums AS
SELECT platform, date_trunc('hour', created_at) AS hour, game_id, max(amount_cents) AS most
FROM orders WHERE amount_cents >= 10000 GROUP BY 1, 2, 3;

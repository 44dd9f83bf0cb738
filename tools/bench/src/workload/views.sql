-- What `--views` declares for the analysts. They suit `slope` and `model`, where players and items are few.

CREATE MATERIALIZED VIEW statuses AS
SELECT date_trunc('minute', created_at) AS minute, status, count(*) AS orders, sum(amount_cents) AS cents, sum(tag) AS tags
FROM orders GROUP BY 1, 2;

CREATE MATERIALIZED VIEW game_statuses AS
SELECT game_id, date_trunc('hour', created_at) AS hour, status, count(*) AS orders, sum(amount_cents) AS cents, sum(tag) AS tags
FROM orders GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW game_maximums AS
SELECT game_id, date_trunc('day', created_at) AS day, max(amount_cents) AS most
FROM orders GROUP BY 1, 2;

CREATE MATERIALIZED VIEW market_statuses AS
SELECT country, date_trunc('hour', created_at) AS hour, platform, status, count(*) AS orders, sum(amount_cents) AS cents, sum(tag) AS tags, sum(amount_cents - discount_cents) AS net
FROM orders GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW game_markets AS
SELECT game_id, date_trunc('hour', created_at) AS hour, country, platform, count(*) AS orders, sum(amount_cents - discount_cents) AS net
FROM orders GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW country_games AS
SELECT country, date_trunc('hour', created_at) AS hour, game_id, sum(amount_cents) AS cents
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
SELECT game_id, date_trunc('day', created_at) AS day, item_id, sum(quantity) AS units, sum(amount_cents) AS cents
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

CREATE MATERIALIZED VIEW daily_buyers AS
SELECT date_trunc('day', created_at) AS day, platform, count(DISTINCT player_id) AS buyers
FROM orders GROUP BY 1, 2;

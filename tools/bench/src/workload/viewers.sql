-- What `--run viewers --views` declares.

CREATE MATERIALIZED VIEW game_statuses AS
SELECT game_id, date_trunc('hour', created_at) AS hour, status, count(*) AS orders, sum(amount_cents) AS cents, sum(tag) AS tags
FROM orders GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW game_markets AS
SELECT game_id, date_trunc('hour', created_at) AS hour, country, platform, count(*) AS orders, sum(amount_cents - discount_cents) AS net
FROM orders GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW game_coupons AS
SELECT game_id, date_trunc('hour', created_at) AS hour, coupon, count(*) AS orders, sum(discount_cents) AS discounts
FROM orders WHERE coupon LIKE 'WINTER%' GROUP BY 1, 2, 3;

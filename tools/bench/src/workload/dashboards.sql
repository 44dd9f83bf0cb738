-- The tiles of the Lanternfall benchmark (docs/benchmark.md).
--
-- {window} is `created_at >= TIMESTAMP '…' AND {filter}`: the last business hour, day or week, counted back from
-- the dashboard's scheduled start to the microsecond; for `all` it is just {filter}.
-- {filter} is the same for a dashboard's eight tiles, and is one of these, equally often, with values drawn as
-- the data's are:  TRUE | game_id = G | country IN (C1, C2, C3) | platform = P AND amount_cents >= A
--
-- dashboard overview:  totals/hour totals/day totals/week totals/all timeline/day by_status/day top_games/day latest/hour
-- dashboard finance:   by_market/day by_market/week timeline/week refunds/week coupons/day by_status/all totals/hour small_table
-- dashboard live_ops:  timeline/hour by_status/hour latest/hour one_order top_games/day by_category/day by_market/day stuck/week
-- dashboard players:   top_players/day buyers/day by_tier/day one_player/week top_players/hour buyers/hour totals/day timeline/day
-- dashboard catalogue: by_category/day by_category/week top_games/week top_games/hour refunds/day coupons/day by_status/day small_table

-- tile totals
SELECT count(*), sum(amount_cents), sum(tag) FROM orders WHERE {window};

-- tile by_status
SELECT status, count(*), sum(amount_cents) FROM orders WHERE {window} GROUP BY status ORDER BY status;

-- tile timeline
SELECT date_trunc('hour', created_at) AS hour, count(*), sum(amount_cents)
FROM orders WHERE {window} AND status <> 'refunded' GROUP BY 1 ORDER BY 1;

-- tile by_market
SELECT country, platform, count(*), sum(amount_cents - discount_cents)
FROM orders WHERE {window} GROUP BY country, platform ORDER BY country, platform;

-- tile top_games
SELECT title, sum(amount_cents) AS revenue
FROM orders JOIN games USING (game_id) WHERE {window} GROUP BY title ORDER BY revenue DESC, title LIMIT 10;

-- tile by_category
SELECT category, sum(quantity), sum(amount_cents)
FROM orders JOIN items USING (item_id) WHERE {window} GROUP BY category ORDER BY category;

-- tile by_tier
SELECT tier, count(*), sum(amount_cents)
FROM orders JOIN players USING (player_id) WHERE {window} GROUP BY tier ORDER BY tier;

-- tile top_players
SELECT player_id, sum(amount_cents) AS spent
FROM orders WHERE {window} GROUP BY player_id ORDER BY spent DESC, player_id LIMIT 20;

-- tile buyers
SELECT platform, count(DISTINCT player_id) FROM orders WHERE {window} GROUP BY platform ORDER BY platform;

-- tile refunds
SELECT game_id, count(*) FILTER (WHERE status = 'refunded'), count(*), max(amount_cents)
FROM orders WHERE {window} GROUP BY game_id ORDER BY game_id;

-- tile coupons
SELECT coupon, count(*), sum(discount_cents)
FROM orders WHERE {window} AND coupon LIKE 'WINTER%' GROUP BY coupon ORDER BY coupon;

-- tile stuck
SELECT source_id, count(*) AS waiting
FROM orders WHERE {window} AND status IN ('paid', 'shipped') AND updated_at < {a_day_ago}
GROUP BY source_id ORDER BY waiting DESC, source_id LIMIT 20;

-- tile latest
SELECT order_id, player_id, amount_cents, updated_at, tag
FROM orders WHERE {window} AND status = 'paid' ORDER BY updated_at DESC, order_id LIMIT 50;

-- tile one_player
SELECT order_id, status, amount_cents, tag
FROM orders WHERE {window} AND player_id = {any_player} ORDER BY order_id DESC LIMIT 50;

-- tile one_order
SELECT * FROM orders WHERE order_id = {any_order};

-- tile small_table
SELECT kind, count(*), sum(value), sum(tag) FROM {any_small_table} GROUP BY kind ORDER BY kind;

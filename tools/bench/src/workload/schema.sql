-- The tables of the Lanternfall benchmark (docs/benchmark.md). Zipf means an exponent of about 1.

-- About 200 bytes a row.
CREATE TABLE orders (
    order_id       BIGINT PRIMARY KEY,  -- rises with created_at; the sources' ids interleave
    source_id      INT       NOT NULL,  -- 800
    player_id      BIGINT    NOT NULL,  -- 1,000,000: half the orders Zipf, half uniform
    game_id        INT       NOT NULL,  -- 200, Zipf
    item_id        INT       NOT NULL,  -- 20,000, Zipf
    country        TEXT      NOT NULL,  -- 60, Zipf
    platform       TEXT      NOT NULL,  -- 6
    payment_method TEXT      NOT NULL,  -- 8
    currency       TEXT      NOT NULL,  -- 20, follows the country
    status         TEXT      NOT NULL,  -- created, paid, shipped, delivered, then closed or refunded
    quantity       INT       NOT NULL,  -- 1 to 10
    amount_cents   BIGINT    NOT NULL,  -- lognormal, median 1,500; changes in one update of ten
    discount_cents BIGINT    NOT NULL,  -- 0 without a coupon
    coupon         TEXT,                -- null in 80%; 500 codes such as WINTER-042
    ship_address   TEXT      NOT NULL,  -- about 60 bytes, follows the player
    receipt        TEXT      NOT NULL,  -- 32 random hex digits
    created_at     TIMESTAMP NOT NULL,  -- business time
    updated_at     TIMESTAMP NOT NULL,
    tag            BIGINT    NOT NULL   -- random below 2^31, new in every version: its sum exposes any wrong row
) WITH (order_by = 'created_at');

-- The 2,000 smaller tables. All of them change while the benchmark runs, the joined columns included.
CREATE TABLE games   (game_id INT PRIMARY KEY, title TEXT NOT NULL, genre TEXT NOT NULL, tag BIGINT NOT NULL);
CREATE TABLE items   (item_id INT PRIMARY KEY, name TEXT NOT NULL, category TEXT NOT NULL,  -- 40 categories
                      price_cents BIGINT NOT NULL, tag BIGINT NOT NULL);
CREATE TABLE players (player_id BIGINT PRIMARY KEY, handle TEXT NOT NULL, tier TEXT NOT NULL,  -- 5 tiers
                      last_seen TIMESTAMP NOT NULL, tag BIGINT NOT NULL);

-- t0003 to t1999 have this shape, and from 100 to 100,000 keys.
CREATE TABLE t0003 (id BIGINT PRIMARY KEY, kind INT NOT NULL, value BIGINT NOT NULL, note TEXT,
                    updated_at TIMESTAMP NOT NULL, tag BIGINT NOT NULL);

-- Written in every transaction, and read in every tile's snapshot.
CREATE TABLE progress (source_id INT PRIMARY KEY, seq BIGINT NOT NULL);

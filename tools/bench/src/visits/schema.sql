CREATE TABLE visits (
    visit_id  UUID PRIMARY KEY,       -- random
    site      TEXT NOT NULL,          -- 300, Zipf; a visitor keeps to one site in four visits of five
    visitor   TEXT,                   -- one for every five visits; null in one visit of ten
    url       TEXT NOT NULL,          -- about 90 bytes, Zipf over as many pages as there are visitors; changes with each version
    referrer  TEXT,                   -- from 40 hosts; null in one visit of three
    pages     INT NOT NULL,           -- 1 to 9
    revenue   NUMERIC(12, 2),         -- null in seven versions of eight
    is_bot    BOOLEAN NOT NULL,
    duration_ms INT NOT NULL,         -- lognormal
    properties JSONB NOT NULL,        -- about 75 bytes, with an object inside
    last_seen TIMESTAMPTZ NOT NULL    -- moves with each version, so an update moves its row in the sort order
) WITH (order_by = 'site, last_seen');

CREATE TABLE sites (site TEXT PRIMARY KEY, plan TEXT NOT NULL);

-- A few visits that somebody reported. Some do not exist yet, and some have been deleted.
CREATE TABLE reports (report_id INT PRIMARY KEY, visit_id UUID NOT NULL, reason TEXT NOT NULL);

-- The last batch of each source.
CREATE TABLE visits_progress (id INT PRIMARY KEY, batch BIGINT NOT NULL);

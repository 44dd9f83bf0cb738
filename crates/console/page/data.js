// Tables, views, sources and snapshots.

import { gridOrNone, livePanel } from "./elements.js";
import { firstRows } from "./server.js";

const MAX_ROWS = 5000;
const LISTS = {
  Tables: `SELECT schema, name, live_rows AS rows, dead_rows AS "dead rows", pg_size_pretty(base_bytes) AS base,
                  pg_size_pretty(delta_bytes) AS delta, files, tablets
           FROM silt.tables ORDER BY live_rows DESC, schema, name`,
  Views: `SELECT v.schema, v.name, v.kind, r.state,
                 pg_size_pretty(r.bytes) AS size, r.uses, r.reason
          FROM silt.relations v LEFT JOIN silt.rollups r ON r.schema = v.schema AND r.name = v.name
          WHERE v.kind LIKE '%view' AND v.schema NOT IN ('pg_catalog', 'information_schema') ORDER BY 1, 2`,
  Sources: `SELECT name, kind, state, round(lag_seconds::numeric, 1) AS "lag in seconds", rows_copied AS "rows copied", sequence, node, error
            FROM silt.sources ORDER BY kind = 'client', name`,
  Snapshots: `SELECT coalesce(name, '(automatic)') AS name, date_trunc('second', taken_at) AS taken, date_trunc('second', expires_at) AS expires, lsn
              FROM silt.snapshots s ORDER BY s.name IS NULL, lsn DESC`,
};

export const data = () => Object.entries(LISTS).map(([title, sql]) => livePanel(title, "", async (warn) => gridOrNone(await firstRows(sql, MAX_ROWS, warn))));

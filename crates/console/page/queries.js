// What is running, with a way to stop it, and what has been slow or has failed.

import { button, element, gridOrNone, livePanel } from "./elements.js";
import { query } from "./server.js";

const RUNNING = `
  SELECT state_changed_at, pid, node, role, application_name AS application, state,
         round(greatest(0, extract(epoch FROM now() - state_changed_at)), 1) AS seconds, query
  FROM silt.sessions WHERE state <> 'idle' AND (application_name <> 'silt console' OR state_changed_at < now() - INTERVAL '1 second')
  ORDER BY state_changed_at LIMIT 200`;

const recorded = (columns, reason, order) => `
  SELECT date_trunc('second', started_at) AS started, role, node, ${columns}, query FROM silt.query_history
  WHERE reason = '${reason}' AND started_at > now() - INTERVAL '1 day' ORDER BY ${order} DESC LIMIT 50`;

const RECORDED = {
  "Slowest in the last day": recorded("round(duration_ms) AS ms, rows", "slow", "duration_ms"),
  "Latest failures": recorded("sqlstate, error", "failed", "started_at"),
  "Latest changes to the catalog": recorded("command", "ddl", "started_at"),
};

/** The list may be old, so the session must still be doing what it was shown to do. */
async function signal(verb, since, pid) {
  const shown = `pid = ${Number(pid)} AND state_changed_at = '${since}'`;
  const { rows } = await query(`SELECT pg_${verb}_backend(pid) FROM silt.sessions WHERE ${shown}`);
  if (!rows.length) throw new Error("That statement has already ended, so nothing was done.");
}

async function running() {
  const { columns, rows } = await query(RUNNING);
  const buttons = (since, pid) =>
    element("div", { className: "row" }, ["Cancel", "Terminate"].map((label) => button(label, () => signal(label.toLowerCase(), since, pid))));
  return gridOrNone({ columns: ["", ...columns.slice(1)], rows: rows.map(([since, ...row]) => [buttons(since, row[0]), ...row]) });
}

export const queries = () => [
  livePanel("Running", "", running),
  ...Object.entries(RECORDED).map(([title, sql]) => livePanel(title, "", async () => gridOrNone(await query(sql)))),
];

// What is running, with a way to stop it, and what has been slow or has failed.

import { button, element, gridOrNone, livePanel } from "./elements.js";
import { firstRows, query, records } from "./server.js";

const MAX_RUNNING = 200;
const RUNNING = `
  SELECT (extract(epoch FROM state_changed_at) * 1000000)::bigint, pid, node, role, application_name AS application, state,
         round(greatest(0, extract(epoch FROM now() - state_changed_at)), 1) AS seconds, query
  FROM silt.sessions WHERE state <> 'idle' AND (application_name <> 'silt console' OR state_changed_at < now() - INTERVAL '1 second')
  ORDER BY state_changed_at`;

const recorded = (columns, reason, order) => `
  SELECT date_trunc('second', started_at) AS started, role, node, ${columns}, query FROM silt.query_history
  WHERE reason = '${reason}' AND started_at > now() - INTERVAL '1 day' ORDER BY ${order} DESC LIMIT 50`;

const RECORDED = {
  "Slowest in the last day": recorded("round(duration_ms) AS ms, rows", "slow", "duration_ms"),
  "Latest failures": recorded("sqlstate, error", "failed", "started_at"),
  "Latest changes to the catalog": recorded("command", "ddl", "started_at"),
};

/** These are not asked for their sessions, and the server gives no warning of that. */
const downNodes = async () => (await records("SELECT name FROM silt.nodes WHERE role = 'query' AND state = 'down'")).map(({ name }) => name);

/** The list may be old, so the session must still be doing what it was shown to do. */
async function signal(verb, since, pid, node) {
  const { rows } = await query(`SELECT pg_${verb}_backend(${Number(pid)}, since => ${BigInt(since)})`);
  if (rows[0][0] === "t") return;
  if ((await downNodes()).includes(node)) throw new Error(`${node} is down, so nothing was done. The statement may go on if the node comes back.`);
  throw new Error("That statement has already ended, so nothing was done.");
}

async function running(warn) {
  const { columns, rows } = await firstRows(RUNNING, MAX_RUNNING, warn);
  for (const name of await downNodes()) warn(`${name} is down, so its sessions are left out`);
  const buttons = (since, pid, node) =>
    element("div", { className: "row" }, ["Cancel", "Terminate"].map((label) => button(label, () => signal(label.toLowerCase(), since, pid, node))));
  return gridOrNone({ columns: ["", ...columns.slice(1)], rows: rows.map(([since, ...row]) => [buttons(since, row[0], row[1]), ...row]) });
}

export const queries = () => [
  livePanel("Running", "", running),
  ...Object.entries(RECORDED).map(([title, sql]) => livePanel(title, "", async () => gridOrNone(await query(sql)))),
];

// Requests to the node. The password is kept only in this module, and so goes with the page.

const QUERY_TIMEOUT_MS = 15_000;

let login = { user: "silt", password: "" };

export async function post(path, body, signal) {
  const headers = { "content-type": "application/json" };
  const reply = await fetch(path, { method: "POST", headers, body: JSON.stringify(body), signal });
  // Only a request that was turned away is known to have done nothing.
  if (!reply.ok) throw Object.assign(new Error(await reply.text()), { wasRefused: reply.status < 500 });
  return reply.json();
}

/** Runs statements in a session of their own. Their error, if any, is in the answer. */
export const runScript = (sql, signal) => post("sql", { ...login, sql }, signal);

export const errorText = ({ code, message, hint }) => `${message} (${code})${hint ? `\n${hint}` : ""}`;

/** The columns, rows and notices of one query. Each value is text, or null. */
export async function query(sql) {
  const { results, notices, error, is_cut } = await runScript(sql, AbortSignal.timeout(QUERY_TIMEOUT_MS)).catch((error) => {
    throw error.name === "TimeoutError" ? new Error("The node does not answer.") : error;
  });
  if (error) throw new Error(errorText(error));
  return { ...results[0], notices, isCut: is_cut };
}

/** The same, as an object for each row. */
export async function records(sql) {
  const { columns, rows } = await query(sql);
  return rows.map((row) => Object.fromEntries(columns.map((name, place) => [name, row[place]])));
}

/** The start of a list. `warn` is told of whatever is left out. */
export async function firstRows(sql, maxRows, warn) {
  const { columns, rows, notices, isCut } = await query(`${sql} LIMIT ${maxRows + 1}`);
  for (const notice of notices) warn(notice);
  const shown = rows.slice(0, maxRows);
  if (isCut || rows.length > maxRows) warn(`Only the first ${shown.length.toLocaleString("en")} are shown.`);
  return { columns, rows: shown };
}

export async function logIn(user, password) {
  login = { user, password };
  await query("SELECT 1");
}

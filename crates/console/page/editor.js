// The SQL editor, with a grid and a chart for each result.

import { barChart, lineChart } from "./charts.js";
import { element, grid, isNumberColumn, note } from "./elements.js";
import { errorText, runScript } from "./server.js";

const MAX_BARS = 50;
const FATES = { saved: "Done", undone: "Rolled back", unknown: "Ran, but may have been rolled back" };
const IN_DOUBT = "Its writes may have been saved, so look before you run it again.";
const EXAMPLE = "SELECT name, live_rows FROM silt.tables ORDER BY 2 DESC LIMIT 10;";

/** In seconds. It is NaN for anything but a date or a timestamp. */
function timeOf(text) {
  const [, day, time = "00:00", zone = ""] = /^(\d{4}-\d\d-\d\d)(?: ([\d:.]+)([-+][\d:]+)?)?$/.exec(text) ?? [];
  return day ? Date.parse(`${day}T${time}${zone.length === 3 ? `${zone}:00` : zone}`) / 1000 : NaN;
}

/** Draws the columns of numbers against the first column. A result that has no such shape gets no chart. */
function chartOf({ columns, rows }) {
  const measures = [...columns.keys()].filter((place) => place > 0 && isNumberColumn(rows, place));
  if (rows.length < 2 || !measures.length) return null;
  const isTime = rows.every(([first]) => Number.isFinite(timeOf(first)));
  if (!isTime && rows.length <= MAX_BARS) {
    return element("div", {}, element("h3", {}, columns[measures[0]]), barChart(rows.map((row) => [row[0], row[measures[0]]])));
  }
  if (!isTime && !isNumberColumn(rows, 0)) return null;
  const x = ([first]) => (isTime ? timeOf(first) : Number(first));
  const sorted = rows.filter(([first]) => first !== null).sort((a, b) => x(a) - x(b));
  // A line has one value at each place.
  if (new Set(sorted.map(x)).size < sorted.length) return null;
  const [chart, setValues] = lineChart(measures.map((place) => columns[place]), { isTime });
  setValues([sorted.map(x), ...measures.map((place) => sorted.map((row) => (row[place] === null ? null : Number(row[place]))))]);
  return chart;
}

function panelsOf(result, heading) {
  const panel = (title, width, ...content) => element("section", { className: `panel ${width}`, ariaLabel: title }, heading ? element("h3", {}, heading) : [], content);
  const count = (rows) => `${rows.toLocaleString("en")} ${rows === 1 ? "row" : "rows"}`;
  const fate = FATES[result.fate];
  if (!result.columns.length) return [panel("Result", "", note(result.count ? `${fate}: ${count(result.count)}.` : `${fate}.`))];
  const chart = chartOf(result);
  const width = chart && result.columns.length <= 5 ? "half" : "";
  const shown = result.count !== null ? count(result.rows.length) : result.rows.length ? `First ${count(result.rows.length)}` : "Cut off before its first row";
  const table = panel("Result", width, grid(result, "NULL"), note(shown + (result.fate === "saved" ? "" : ` · ${fate}`)));
  return chart ? [table, panel("Chart", width, chart)] : [table];
}

/** Where an error is, in a script that begins on this line of the editor. The server counts whole characters, from 1. */
function placeOf({ position }, script, firstLine, ended) {
  if (position) return `Line ${firstLine + [...script].slice(0, position - 1).filter((it) => it === "\n").length}: `;
  return ended ? `Statement ${ended + 1}: ` : "";
}

export function editor() {
  const [box, status, failure] = [element("div"), element("span", { className: "faint" }), element("p", { className: "error", role: "alert" })];
  const start = element("button", { className: "primary", onclick: run }, "Run");
  const stop = element("button", { disabled: true }, "Stop");
  const panel = element("section", { className: "panel", ariaLabel: "Editor" }, box, element("div", { className: "row" }, start, stop, status), failure);
  const keys = { "Ctrl-Enter": run, "Cmd-Enter": run, Tab: false, "Shift-Tab": false };
  const text = CodeMirror(box, { value: EXAMPLE, mode: "text/x-pgsql", theme: "silt", lineNumbers: true, extraKeys: keys });
  new ResizeObserver(() => text.refresh()).observe(box);
  status.textContent = "Ctrl-Enter runs the selection, or everything. Each run is a session of its own.";

  async function run() {
    if (start.disabled) return;
    const [stopping, began] = [new AbortController(), performance.now()];
    stop.onclick = () => stopping.abort(new Error("Stopped. A commit that was under way may have happened."));
    [start.disabled, stop.disabled, status.textContent, failure.textContent] = [true, false, "Running…", ""];
    panel.parentNode.querySelectorAll(":scope > :not(:first-child)").forEach((old) => old.remove());
    try {
      const [script, firstLine] = text.somethingSelected() ? [text.getSelection(), text.getCursor("from").line + 1] : [text.getValue(), 1];
      const answer = await runScript(script, stopping.signal);
      status.textContent = [`${Math.round(performance.now() - began)} ms`, ...answer.notices].join(" · ");
      const shown = answer.results.filter((result) => result.count !== null || !answer.error);
      panel.after(...shown.flatMap((result, place) => panelsOf(result, shown.length > 2 && `Statement ${place + 1}`)));
      if (answer.error) failure.textContent = placeOf(answer.error, script, firstLine, shown.length) + errorText(answer.error);
      if (answer.is_cut) failure.textContent = "These are only the first rows. The session was closed there, so the script may not have run to its end, or committed.";
    } catch (error) {
      const isUnanswered = !error.wasRefused && !stopping.signal.aborted;
      [status.textContent, failure.textContent] = ["", isUnanswered ? `The node did not answer this run (${error.message}). ${IN_DOUBT}` : error.message];
    }
    [start.disabled, stop.disabled] = [false, true];
  }
  return [panel];
}

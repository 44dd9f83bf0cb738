// The parts that every view is made of. No text is ever parsed as HTML.

const REFRESH_MS = 2000;
const LONG_TEXT = 60;

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  for (const child of children.flat()) made.append(child);
  return made;
}

export const note = (text) => element("p", { className: "faint" }, text);

export const isNumber = (text) => /^-?\d+(\.\d+)?(e[-+]?\d+)?$/.test(text);

export const isNumberColumn = (rows, place) =>
  rows.some((row) => row[place] !== null) && rows.every((row) => row[place] === null || isNumber(row[place]));

/** Gives each control character that a browser would not draw a picture, which is not copied with the text. */
function withPictures(text) {
  const pictured = (control) => element("span", { className: "control", title: String.fromCharCode(0x2400 + control.charCodeAt(0)) }, control);
  return text.split(/([\0-\x08\x0b-\x1f])/).map((part, place) => (place % 2 ? pictured(part) : part));
}

/** A value may be text, null or an element. */
export function grid({ columns, rows }, nullText = "") {
  const classes = columns.map((_, place) => (isNumberColumn(rows, place) ? "number" : ""));
  const cell = (value, place) => {
    const kind = value === null ? "null" : value.length > LONG_TEXT ? "long" : "";
    return element("td", { className: `${classes[place]} ${kind}` }, typeof value === "string" ? withPictures(value) : (value ?? nullText));
  };
  const head = element("tr", {}, columns.map((name, place) => element("th", { className: classes[place] }, name)));
  const body = rows.map((row) => element("tr", {}, row.map(cell)));
  return element("div", { className: "grid" }, element("table", {}, element("thead", {}, head), element("tbody", {}, body)));
}

export const gridOrNone = (result) => (result.rows.length ? grid(result) : note("None."));

/** It is disabled while it acts, and a failure shows in its panel. */
export function button(label, act) {
  const made = element("button", {}, label);
  made.onclick = async () => {
    const failure = made.closest(".panel").querySelector(".failure");
    made.disabled = true;
    failure.textContent = await act().then(() => "", (error) => error.message);
    made.disabled = false;
    made.focus();
  };
  return made;
}

/**
 * A titled box that shows what `draw` returns, and calls it again for as long as the box can be seen.
 * `draw` is given a function by which to say what its picture lacks.
 */
export function livePanel(title, width, draw) {
  const [body, problem] = [element("div"), element("p", { className: "error" })];
  // These three come and go without moving the rows under the pointer.
  const failure = element("p", { className: "error failure", role: "alert" });
  const [held, lacks] = [element("span", { className: "faint" }), element("p", { className: "error" })];
  const panel = element("section", { className: `panel ${width}`, ariaLabel: title }, element("h2", {}, title, held), problem, body, failure, lacks);
  let [dueAt, isDrawing] = [0, false];
  setInterval(async () => {
    if (isDrawing || performance.now() < dueAt || document.hidden || !panel.offsetParent) return;
    isDrawing = true;
    try {
      const warnings = [];
      const isShown = show(body, await draw((warning) => warnings.push(warning)));
      held.textContent = isShown ? "" : " · out of date while in use";
      lacks.textContent = warnings.join("\n");
      problem.textContent = "";
    } catch (error) {
      problem.textContent = error.message + (body.firstChild ? "\nWhat is shown below is out of date." : "");
    }
    body.className = problem.textContent || held.textContent ? "stale" : "";
    // Each failure is a row in the history of queries, so a role that lacks the right does not ask again.
    dueAt = problem.textContent.includes("(42501)") ? Infinity : performance.now() + REFRESH_MS;
    isDrawing = false;
  }, 100);
  return panel;
}

/** Nothing moves while text is being selected in it, or just as one of its rows' buttons is about to be pressed. Says whether it is shown. */
function show(body, content) {
  const [old, selection] = [body.firstChild, getSelection()];
  const isInUse = body.querySelector("td button:hover:not(:focus)") || (!selection.isCollapsed && body.contains(selection.anchorNode));
  if (content.isEqualNode(old)) return true;
  if (isInUse) return false;
  const [left, top] = [old?.scrollLeft, old?.scrollTop];
  body.replaceChildren(content);
  content.scrollTo({ left, top });
  return true;
}

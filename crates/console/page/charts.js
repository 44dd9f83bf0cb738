// Line charts, by uPlot, and bar charts.

import { element } from "./elements.js";

const COLOURS = ["#d08a3c", "#3f86d6", "#3aa76d", "#c8508a", "#8a6fd1", "#8c8c8c"];
const HEIGHT = 170;

const short = (value) => value.toLocaleString("en", { notation: Math.abs(value) < 10_000 ? "standard" : "compact", maximumSignificantDigits: 3 });

/** Returns the chart, and a function that gives it its values: those of the x axis, and then those of each line. */
export function lineChart(labels, { isTime = true, unit = "" } = {}) {
  const box = element("div");
  const shown = (value) => (value === null ? "" : short(value) + unit);
  const axis = { stroke: "#8a857c", grid: { stroke: "#8882", width: 1 }, ticks: { show: false } };
  const line = (label, place) => {
    const stroke = COLOURS[place % COLOURS.length];
    // Until the pointer chooses a value, the legend has the last.
    const value = (plot, chosen, series, at) => shown(at === null ? (plot.data[series]?.at(-1) ?? null) : chosen);
    return { label, stroke, value, width: 2, fill: place === 0 ? `${stroke}22` : undefined, points: { show: false } };
  };
  const options = {
    width: 300,
    height: HEIGHT,
    scales: { x: { time: isTime }, y: { range: (_, least, most) => [Math.min(0, least), Math.max(0, most * 1.05) || 1] } },
    axes: [axis, { ...axis, size: 64, values: (_, ticks) => ticks.map(shown) }],
    series: [{ value: (_, at) => (at === null ? "" : (isTime ? new Date(at * 1000) : at).toLocaleString()) }, ...labels.map(line)],
  };
  const plot = new uPlot(options, [[], ...labels.map(() => [])], box);
  new ResizeObserver(() => box.clientWidth && plot.setSize({ width: box.clientWidth, height: HEIGHT })).observe(box);
  return [box, (values) => plot.setData(values)];
}

/** A bar for each label and value, which goes left from zero if it is negative. The value is printed as the server spelled it. */
export function barChart(rows) {
  const values = rows.map(([, value]) => Number(value));
  const least = Math.min(0, ...values);
  const share = (length) => `${(100 * length) / (Math.max(0, ...values) - least || 1)}%`;
  const cells = rows.flatMap(([label, value]) => {
    const bar = element("div");
    Object.assign(bar.style, { marginLeft: share(Math.min(0, value) - least), width: share(Math.abs(value)) });
    return [element("span", {}, label ?? "NULL"), bar, element("span", { className: "number" }, value ?? "NULL")];
  });
  return element("div", { className: "bars" }, cells);
}

// The nodes, and charts of their metrics since the page was opened.

import { lineChart } from "./charts.js";
import { element, livePanel } from "./elements.js";
import { records } from "./server.js";

const MAX_POINTS = 300;

/** Groups nodes by zone, and then by role and pool. `extra` may give an element to add to each. */
export function nodeMap(nodes, extra = () => []) {
  const chip = (node) => {
    const remark = [node.state !== "up" && node.state, [true, "t"].includes(node.leader) && "leader"].filter(Boolean);
    const remarks = remark.map((text) => element("span", { className: "faint" }, text));
    return element("div", { className: `row node ${node.state}`, ariaLabel: node.name }, node.name, remarks, extra(node));
  };
  const grouped = (nodes, titleOf, draw) =>
    [...Map.groupBy(nodes, titleOf)].map(([title, members]) => element("div", {}, element("h3", {}, title), draw(members)));
  const kind = (node) => `${node.role} nodes${node.role === "query" && node.pool ? `, pool ${node.pool}` : ""}`;
  const chips = (members) => element("div", { className: "row" }, members.map(chip));
  const kinds = (members) => element("div", { className: "row apart" }, grouped(members, kind, chips));
  const inOrder = nodes.toSorted((a, b) => (a.zone ?? "").localeCompare(b.zone ?? ""));
  return element("div", { className: "row apart" }, grouped(inOrder, (node) => node.zone ?? "", kinds));
}

/** `measure` gets each sample with its `value` and its `rate` a second, and returns a number for each line. */
function metricPanel(title, width, { names, labels, unit, measure }) {
  const [chart, setValues] = lineChart(labels, { unit });
  // Each node that answers has `silt_up`, so one that does not has a row of nulls.
  const sql = `SELECT n.name AS node, m.name, m.labels, m.value FROM silt.nodes n
               LEFT JOIN (SELECT * FROM silt.metrics WHERE name IN ('silt_up', '${names.join("', '")}')) m ON m.node = n.name`;
  let [points, last, lastAt] = [[], new Map(), null];
  return livePanel(title, width, async (warn) => {
    const [all, now] = [await records(sql), Date.now() / 1000];
    const rows = all.filter((row) => names.includes(row.name));
    const silent = all.filter((row) => row.name === null).map((row) => row.node);
    if (silent.length) warn(`The latest point has nothing from ${silent.sort().join(", ")}.`);
    const key = (row) => [row.node, row.name, row.labels].join();
    // A counter that is new, or whose node has restarted, has no rate yet.
    const rate = (row) => Math.max(0, row.value - (last.get(key(row)) ?? row.value)) / (now - lastAt);
    if (lastAt !== null) {
      const values = measure(rows.map((row) => ({ ...row, value: Number(row.value), rate: rate(row) })));
      points = [...points.slice(1 - MAX_POINTS), [now, ...values.map((value) => (Number.isFinite(value) ? value : null))]];
      setValues(points[0].map((_, place) => points.map((point) => point[place])));
    }
    [last, lastAt] = [new Map(rows.map((row) => [key(row), row.value])), now];
    return chart;
  });
}

const total = (samples) => samples.reduce((sum, sample) => sum + sample.rate, 0);
const named = (samples, name) => samples.filter((sample) => sample.name === name);

/** In milliseconds, from the cumulative buckets of a histogram. */
function quantile(samples, share) {
  const byBound = Map.groupBy(samples, (sample) => Number(sample.labels.match(/le="(.*?)"/)[1].replace("+Inf", "Infinity")));
  const buckets = [[0, 0], ...[...byBound].map(([bound, own]) => [bound, total(own)]).sort((a, b) => a[0] - b[0])];
  const wanted = share * buckets.at(-1)[1];
  const place = buckets.findIndex(([, count]) => count >= wanted);
  if (place < 1) return null;
  const [[low, below], [high, within]] = buckets.slice(place - 1);
  return 1000 * (high === Infinity ? low : low + ((high - low) * (wanted - below)) / (within - below));
}

export const changesPanel = (width) =>
  metricPanel("Changes a second", width, {
    names: ["silt_log_changes_total"],
    labels: ["changes"],
    // Each log node counts them all, and one that is catching up counts too fast.
    measure: (samples) => [samples.map((sample) => sample.rate).sort((a, b) => a - b)[(samples.length - 1) >> 1]],
  });

export const waitsPanel = (width) =>
  metricPanel("Query waits", width, {
    names: ["silt_query_seconds_bucket"],
    labels: ["median", "p99"],
    unit: " ms",
    measure: (samples) => [quantile(samples, 0.5), quantile(samples, 0.99)],
  });

export const deltaPanel = (width) =>
  metricPanel("Delta, of its budget", width, {
    names: ["silt_delta_budget_ratio"],
    labels: ["fullest node"],
    unit: "%",
    measure: (samples) => [100 * Math.max(...samples.map((sample) => sample.value))],
  });

const cachePanel = (width) =>
  metricPanel("Cache hits", width, {
    names: ["silt_scan_cache_hits_total", "silt_scan_cache_misses_total"],
    labels: ["hits"],
    unit: "%",
    measure: (samples) => [(100 * total(named(samples, "silt_scan_cache_hits_total"))) / total(samples)],
  });

export function overview() {
  const nodes = livePanel("Nodes", "", async () => nodeMap(await records("SELECT * FROM silt.nodes ORDER BY role, length(name), name")));
  return [nodes, ...[changesPanel, waitsPanel, deltaPanel, cachePanel].map((panel) => panel("half"))];
}

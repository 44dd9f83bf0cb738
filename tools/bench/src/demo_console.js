// The view that the demo adds to the console.

import { barChart } from "./charts.js";
import { button, element, livePanel, note } from "./elements.js";
import { changesPanel, deltaPanel, nodeMap, waitsPanel } from "./overview.js";
import { post, query } from "./server.js";

const MAX_QUERY_NODES = 8;

const TOTALS = `
  SELECT count(*) AS "Orders", round(sum(amount_cents) / 100) AS "Revenue in dollars",
         count(*) FILTER (WHERE status = 'created') AS "Waiting for payment", count(*) FILTER (WHERE status = 'shipped') AS "On their way",
         count(*) FILTER (WHERE status = 'refunded') AS "Refunded"
  FROM orders`;

const TILES = {
  "Revenue by game": "SELECT title, round(sum(amount_cents) / 100) FROM orders JOIN games USING (game_id) GROUP BY 1 ORDER BY 2 DESC LIMIT 6",
  "Revenue by country": "SELECT country, round(sum(amount_cents) / 100) FROM orders GROUP BY 1 ORDER BY 2 DESC LIMIT 6",
  "Orders by status": "SELECT status, count(*) FROM orders GROUP BY 1 ORDER BY 2 DESC",
};

async function totals() {
  const { columns, rows } = await query(TOTALS);
  const figure = (name, place) =>
    element("div", {}, element("h3", {}, name), element("div", { className: "figure" }, Number(rows[0][place]).toLocaleString("en")));
  return element("div", { className: "row apart" }, columns.map(figure));
}

async function controls() {
  const nodes = await post("demo", "look");
  const fleet = nodes.filter((node) => node.role === "query").length;
  const action = (label, body) => button(label, () => post("demo", body));
  const toggle = ({ name, state }) => (state === "down" ? action("Start", { start: name }) : action("Kill", { kill: name }));
  const scale = (label, to) => Object.assign(action(label, { scale: to }), { disabled: to < 1 || to > MAX_QUERY_NODES });
  const advice = note("Kill one node of each kind, and the figures go on. Kill more, and they wait until you start them again.");
  const scaling = element("p", { className: "row" }, scale("Add a query node", fleet + 1), scale("Remove a query node", fleet - 1), advice);
  return element("div", {}, nodeMap(nodes, toggle), scaling);
}

export const VIEWS = {
  Lanternfall: () => [
    livePanel("Lanternfall's shop, live", "", totals),
    ...Object.entries(TILES).map(([title, sql]) => livePanel(title, "third", async () => barChart((await query(sql)).rows))),
    livePanel("Break it", "", controls),
    ...[changesPanel, waitsPanel, deltaPanel].map((panel) => panel("third")),
  ],
};

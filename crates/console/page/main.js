// Logs in, and shows the view that the address names.

import { data } from "./data.js";
import { editor } from "./editor.js";
import { element } from "./elements.js";
import * as extension from "./extension.js";
import { overview } from "./overview.js";
import { queries } from "./queries.js";
import { logIn } from "./server.js";

const VIEWS = { ...extension.VIEWS, Overview: overview, Queries: queries, Data: data, SQL: editor };
const [nav, main, form, logOut] = ["nav", "main", "#login", "#log-out"].map((selector) => document.querySelector(selector));

function showView() {
  const chosen = Math.max(0, [...nav.children].findIndex((link) => link.hash === location.hash));
  [...nav.children].forEach((link, place) => (link.ariaCurrent = place === chosen));
  [...main.children].forEach((view, place) => (view.hidden = place !== chosen));
}

async function enter(user, password) {
  await logIn(user, password);
  sessionStorage.user = user;
  nav.replaceChildren(...Object.keys(VIEWS).map((name) => element("a", { href: `#${name.toLowerCase()}` }, name)));
  main.replaceChildren(...Object.values(VIEWS).map((panels) => element("div", {}, panels())));
  logOut.textContent = `Log out ${user}`;
  form.reset();
  [form.hidden, nav.hidden, logOut.hidden] = [true, false, false];
  showView();
}

form.onsubmit = (event) => {
  event.preventDefault();
  enter(form.user.value, form.password.value).catch((error) => (form.querySelector(".error").textContent = error.message));
};
logOut.onclick = () => {
  location.hash = "login";
  location.reload();
};
addEventListener("hashchange", showView);

// One gesture acts once. By a second click or a repeated key, the first may have finished, or another row's button may be in its place.
function ignoreRepeat(event) {
  const isSecondClick = event.type === "click" && event.detail > 1 && event.target.closest("button");
  const isHeldKey = event.repeat && event.key === "Enter" && (event.ctrlKey || event.metaKey || !event.target.closest(".CodeMirror"));
  if (!isSecondClick && !isHeldKey) return;
  event.preventDefault();
  event.stopPropagation();
}
for (const type of ["click", "keydown"]) addEventListener(type, ignoreRepeat, { capture: true });

// An open cluster lets a role in without a password. A reload keeps the role.
form.user.value = sessionStorage.user ?? "silt";
if (location.hash === "#login") form.hidden = false;
else enter(form.user.value, "").catch(() => (form.hidden = false));

// Polls the status, and what the chosen view needs.
import { $, set, fill, duration } from "./dom.js";
import { ask, place, withParams } from "./place.js";
import { showHeadline } from "./headline.js";
import { overview, showSettling } from "./overview.js";
import { incidents } from "./incidents.js";
import { clients } from "./clients.js";
import { volumes } from "./volumes.js";
import { capacity, machines } from "./machines.js";

const pollEvery = 700, staleAfter = 5000, typingPause = 150; // milliseconds

// A view has load(params), and show(loaded, status, params).
const views = new Map(Object.entries({ overview, incidents, clients, volumes, capacity, machines }));
const chosen = () => views.has(place().name) ? place().name : "overview";
const inputs = () => [...$(`${chosen()}-view`).querySelectorAll("input[name]")];

let status = null;
let received = performance.now();
let failure = ""; // why the last poll got no answer
let shown = "";   // the view whose rows are of this visit
let timer = 0;    // of the one poll whose answer is still wanted

function pollIn(delay) {
  clearTimeout(timer);
  timer = setTimeout(poll, delay);
}

async function poll() {
  const mine = timer, view = views.get(chosen()), { params } = place();
  try {
    const [s, loaded] = await Promise.all([ask("status"), view.load(params)]);
    if (timer !== mine) return;
    [status, received, failure] = [s, performance.now(), ""];
    reveal(chosen());
    view.show(loaded, s, params);
  } catch (error) {
    if (timer !== mine) return;
    failure = error.message;
  }
  tick();
  pollIn(pollEvery);
}

// tick shows all that changes with time alone.
function tick() {
  const age = performance.now() - received, s = status;
  const silent = failure !== "" || age > staleAfter;
  const banner =
    silent ? `Stale: no answer from the managers for ${duration(age / 1000)}. ${failure}` :
    s?.stale ? `Stale: there is no leader in reach, so this is what ${s.answered_by} last knew. Nothing is decided meanwhile.` :
    s?.rebuilding ? `The new leader, ${s.leader}, is still rebuilding the matrix. Earlier decisions stand; new verdicts wait for a full window.` : "";
  fill($("banner"), banner);
  $("banner").hidden = banner === "";
  $("main").classList.toggle("stale", silent || Boolean(s?.stale));
  if (!s) return;
  const current = !silent && !s.stale;
  showHeadline(current ? s : null);
  showSettling(s, age);
  fill($("source"), `leader ${current ? s.leader : "unknown"} · epoch ${s.epoch}`);
}

// reveal hides every other view. One that has yet to load would have the rows of an earlier visit, which nothing marks as old.
function reveal(view) {
  shown = view;
  for (const name of views.keys()) $(`${name}-view`).hidden = name !== view;
  $("loading").hidden = view !== "";
}

function arrive() {
  const { params } = place();
  if (shown !== chosen()) reveal("");
  for (const tab of $("tabs").children) set(tab, { "aria-current": tab.hash === `#${chosen()}` ? "page" : "false" });
  for (const input of inputs()) {
    if (input.type === "checkbox") input.checked = Boolean(params[input.name]);
    else input.value = params[input.name] ?? "";
  }
  scrollTo(0, 0);
  pollIn(0);
}

$("main").oninput = event => {
  if (!event.target.name) return;
  const params = Object.fromEntries(inputs().map(i => [i.name, i.type === "checkbox" ? i.checked && "on" : i.value]));
  history.replaceState(null, "", withParams(`#${chosen()}`, params));
  pollIn(typingPause);
};
addEventListener("hashchange", arrive);
setInterval(tick, 100);
arrive();

// The first view: traffic, who is hurt, the links, and what the managers make of them.
import { $, el, fill, table, tile, facts, progress, prose, number, count, some, bytes, duration, clock } from "./dom.js";
import { ask } from "./place.js";
import { unserved, onOneCopy } from "./headline.js";
import { Matrix } from "./matrix.js";
import { showCharts } from "./charts.js";
import { showWho } from "./clients.js";
import { showLatest } from "./incidents.js";

const shownFaults = 24, shownCuts = 8;
const matrix = new Matrix(showSelection);

export const overview = {
  load: () => Promise.all(["view", "traffic", "who", "incidents"].map(path => ask(path))),
  show([view, traffic, who, incidents], s) {
    $("main").classList.toggle("wide", view.matrix.servers.length > 40);
    $("lab").hidden = !view.lab;
    showCharts(traffic);
    showWho(who);
    showLatest(incidents);
    matrix.update(view.matrix);
    showOtherCuts(view.matrix.other_cuts);
    showTiles(s);
    showVerdicts(s);
    showWaits(s);
    showCopies(s);
    showDecisions(view.decisions);
  },
};

function showOtherCuts(cuts) {
  fill($("other-cuts"), cuts.length > 0 && el("h3", "Bad links between servers, and to managers"),
    cuts.slice(0, shownCuts).map(c => el("p", el("strong.bad", c.node), ` ↔ ${some(c.from)}`)),
    cuts.length > shownCuts && el("p.dim", "and more: see causeway matrix"));
}

// showSettling counts down from a status that is age milliseconds old.
export function showSettling(s, age) {
  fill($("settling"), s.settling.slice(0, shownFaults).map(f => {
    const left = Math.max(0, f.seconds_left - age / 1000);
    return el("div.card.open",
      el("p", el("span.kind.warn", `${f.kind}?`), left > 0 ? `Settling: verdict in ${left.toFixed(1)} s. ` : "Settling: waiting for reports. ",
        el("span.dim", prose(f.suspect))),
      progress(left, f.window_seconds));
  }));
}

function showTiles(s) {
  const nodes = (label, n) => tile(label, `${n.reporting} / ${n.total}`, n.reporting < n.total && "warn");
  fill($("tiles"),
    nodes("Servers reporting", s.servers),
    nodes("Gateways reporting", s.gateways),
    tile("Gateways fenced", number(s.fenced_gateways.length), s.fenced_gateways.length && "warn"),
    tile("Units", number(s.units.total)),
    tile("On one copy", number(onOneCopy(s)), onOneCopy(s) && "warn"),
    s.units.two_of_three > 0 && tile("On two of three", number(s.units.two_of_three), "warn"),
    unserved(s) || !s.units.unknown
      ? tile("Unavailable", `${s.units.unknown ? "≥ " : ""}${number(unserved(s))}`, unserved(s) && "bad")
      : tile("Unavailable", "unknown", "warn"),
    tile("Moving", number(s.units.moving)),
    tile("Finished moves", bytes(s.bytes_moved)));
}

function volumesOf(v) {
  const names = some(v.volumes, v.volume_count, Infinity) || "none";
  return v.volume_count > v.volumes.length ? [names, ": see ", el("code", `causeway explain ${v.epoch}`)] : names;
}

function showVerdicts(s) {
  fill($("verdicts"),
    s.verdicts.length + s.settling.length === 0 && el("p.dim", "None stands."),
    s.verdicts.slice(0, shownFaults).map(v => el("div.card",
      el("p", el("span.kind.bad", v.kind), prose(v.reason)),
      facts({
        "Suspect": el("strong", prose(v.suspect)),
        "Volumes": s.stale ? "unknown" : volumesOf(v),
        "Since": `${clock(v.since)}, epoch ${v.epoch}`,
        ...v.held && { "Held": v.held },
        ...v.moves_in_seconds > 0 && { "Next": `its units begin to move in ${duration(v.moves_in_seconds)}` },
      }))),
    s.verdicts.length > shownFaults && el("p.dim", `and ${s.verdicts.length - shownFaults} more; causeway status --json lists them all`));
}

function showWaits(s) {
  const card = (kind, ...body) => el("div.card.open", el("p", el("span.kind.warn", kind), ...body));
  fill($("waits"),
    s.pending_fences.map(f => card("fence pending",
      `The fence of ${f.gateway} is not yet in force for ${count(f.units, "unit")}, on ${some(f.servers)}.`)),
    (s.outages ?? []).map(o => card(`${count(o.units, "unit")} ${o.unknown ? "unknown" : "unavailable"}`, prose(o.reason))),
    s.notes.map(note => card("note", prose(note))),
    s.waits.map(w => card(w.units ? `${count(w.units, "unit")} waiting` : "waiting", prose(w.reason),
      w.command ? [" To release it: ", el("code", w.command)] : [])),
    (s.missing ?? []).slice(0, 12).map(m => card("missing blocks", `${m.volume} #${m.index}: `, prose(m.next))),
    [...Map.groupBy(s.attention, n => n.state)].map(([state, nodes]) => card(state, some(nodes.map(n => n.name), nodes.length, 12))));
}

function showCopies(s) {
  const unit = u => `${u.volume} #${u.index}`;
  const left = c => c.paused ? "paused" : c.seconds_left > 0 ? `${bytes(c.bytes_left)}, ${duration(c.seconds_left)}` : c.bytes_left > 0 ? bytes(c.bytes_left) : "starting";
  const rest = (total, shown) => total > shown && el("p.dim", `and ${number(total - shown)} more; causeway placement lists them all`);
  const copies = s.copies.slice(0, 12), alone = s.one_copy.slice(0, 12);
  fill($("moves"), copies.length === 0 ? el("p.dim", "Nothing is being copied.") : table(
    ["Unit", "Why", "Route", "Progress", "Left"],
    copies.map(c => [unit(c), c.cause, `${c.from || "…"} → ${c.to}`, progress(c.bytes_sent, c.bytes_sent + c.bytes_left), left(c)])),
    rest(s.copy_count, copies.length));
  fill($("one-copy"), alone.length === 0 ? el("p.dim", "None.") : table(
    ["Unit", "Only current copy", "Stale copy", "Deputy"],
    alone.map(u => [unit(u), u.on, u.stale || "none", u.deputy ?? el("span.bad", "none: new writes are on one disk")])),
    rest(onOneCopy(s), alone.length));
}

// Decisions never change, so each keeps its element, and stays open while newer ones arrive.
let entries = new Map();

function showDecisions(decisions) {
  const key = d => `${d.epoch} ${d.time}`;
  entries = new Map(decisions.map(d => [key(d), entries.get(key(d)) ?? entry(d)]));
  const list = $("decisions"), kept = new Set(entries.values());
  for (const node of [...list.children]) if (!kept.has(node)) node.remove();
  for (const node of kept) if (!node.isConnected) list.prepend(node);
}

function entry(d) {
  const body = el("div.dim", "Loading…");
  const details = el("details", el("summary", el("span.dim", `${d.epoch}`), el("span.dim", clock(d.time)),
    el("span", el(d.verdict && d.action !== "lift" ? "span.kind.bad" : "span.kind.dim", d.action), prose(d.reason))), body);
  const list = (title, items) => items.length ? [el("h3", title), el("ul", items.map(i => el("li", prose(i))))] : [];
  details.ontoggle = async () => {
    if (!details.open) return;
    try {
      const e = await ask(`explain/${d.epoch}`);
      body.className = "";
      fill(body, list("Evidence", e.evidence), list("Turned down", e.alternatives), el("p.dim",
        e.operator ? `Asked for by ${e.operator}. ` : "", `Changed ${count(e.unit_count, "unit")}. `,
        e.volumes.length ? `Volumes: ${e.volumes.join(", ")}.` : ""));
    } catch (error) {
      fill(body, error.message);
    }
  };
  return details;
}

function showSelection() {
  const { servers, gateways } = matrix, links = servers.length * gateways.length;
  $("cut").disabled = $("heal").disabled = links === 0;
  fill($("selected"), links ? `${count(links, "link")}: ${some(servers, servers.length, 3)} ↔ ${some(gateways, gateways.length, 3)}` :
    "Select links by clicking or dragging, or click a name.");
}

for (const action of ["cut", "heal", "heal-all"]) {
  $(action).onclick = () => ask(action, { servers: matrix.servers, gateways: matrix.gateways })
    .then(showSelection, error => fill($("selected"), el("span.bad", error.message)));
}

showSelection();

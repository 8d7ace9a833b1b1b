import { $, el, fill, table, badge, prose, number, count, some, bytes, rate } from "./dom.js";
import { ask, linkTo, withParams } from "./place.js";
import { pager } from "./pager.js";
import { silence } from "./clients.js";

// The status names the first few volumes of each kind.
function backupTroubles(v, { backups }) {
  return ["overdue", "failing", "damaged"].flatMap(kind => backups[`${kind}_volumes`]?.includes(v.name) && [" ", badge("warn", `backup ${kind}`)]);
}

function health(v) {
  const tone = { "healthy": "good", "unavailable": "bad", "out of room": "bad", "clients hurt": "bad" }[v.health] ?? "warn";
  return [badge(tone, v.health), v.affected > 0 && el("span.dim", `${number(v.affected)} of ${count(v.units.total, "unit")}`)];
}

function owner(v) {
  if (!v.owner) return el("span.dim", v.shared ? "shared" : "none");
  return [el("span.wraps", v.owner.identity), !v.owner.connected && el("span.warn", v.owner.gateway_down ? " (its gateway is down)" : " (not connected)")];
}

function parent(d) {
  const source = linkTo("volumes", "volume", d.parent.split("@")[0], d.parent);
  return el("p", `${d.name} is a clone of `, source, ", from which it reads whatever it has not written.",
    d.parent_unavailable > 0 && el("span.warn", ` That volume does not serve ${count(d.parent_unavailable, "unit")}.`),
    d.parent_note !== "" && el("span.warn", " That archive ", prose(d.parent_note), "."),
    d.inherited_on_one_copy > 0 && el("span.warn", ` What it inherits has one copy, for ${count(d.inherited_on_one_copy, "unit")}.`));
}

function detail(d) {
  return [d.parent !== "" && parent(d), el("h4", `The servers of ${d.name}`),
    table(["Server", "Rack", "State", "#Current copies", "#Stale copies", "#Leads", "#Deputy of"],
    d.servers.map(s => [linkTo("machines", "name", s.name), s.rack, badge(s.state === "up" ? "good" : "warn", s.state),
      number(s.current), number(s.stale), number(s.primaries), number(s.logs)]))];
}

function archive(a) {
  if (!a) return el("span.dim", "none");
  if (a.state !== "ready") return badge(a.state === "failed" ? "bad" : "warn", a.state);
  if (a.unreadable_sets > 0) return badge("bad", "unreadable");
  return badge(a.spare === 3 ? "good" : "warn", `survives ${count(Math.max(a.spare, 0), "lost disk")}`);
}

export const volumes = {
  load: params => ask(withParams("volumes", params)),
  show(page, status) {
    fill($("volume-list"), silence(page), table(
      ["Volume", "Health", "Owner", "Clients", "#Traffic", "#Size", "#Copies", "#Snapshots", "Archive", "History"],
      page.rows.map(v => [el("strong", linkTo("volumes", "volume", v.name)), [...health(v), ...backupTroubles(v, status)], owner(v),
        v.client_count ? linkTo("clients", "volume", v.name, some(v.clients, v.client_count, 3)) : el("span.dim", "none"),
        rate(v.bytes_per_second), bytes(v.size), v.copies, number(v.snapshots), archive(v.archive), linkTo("incidents", "volume", v.name, "incidents")])));
    fill($("volume-pager"), pager(page));
    fill($("volume-detail"), page.detail && detail(page.detail));
  },
};

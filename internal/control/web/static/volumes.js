import { $, el, fill, table, badge, number, count, some, bytes, rate } from "./dom.js";
import { ask, linkTo, withParams } from "./place.js";
import { pager } from "./pager.js";
import { silence } from "./clients.js";

function health(v) {
  const tone = { "healthy": "good", "unavailable": "bad", "out of room": "bad", "clients hurt": "bad" }[v.health] ?? "warn";
  return [badge(tone, v.health), v.affected > 0 && el("span.dim", `${number(v.affected)} of ${count(v.units.total, "unit")}`)];
}

function owner(v) {
  if (!v.owner) return el("span.dim", v.shared ? "shared" : "none");
  return [v.owner.identity, !v.owner.connected && el("span.warn", v.owner.gateway_down ? " (its gateway is down)" : " (not connected)")];
}

function archive(a) {
  if (!a) return el("span.dim", "none");
  if (a.state !== "ready") return badge(a.state === "failed" ? "bad" : "warn", a.state);
  if (a.unreadable_sets > 0) return badge("bad", "unreadable");
  return badge(a.spare === 3 ? "good" : "warn", `survives ${count(Math.max(a.spare, 0), "lost disk")}`);
}

export const volumes = {
  load: params => ask(withParams("volumes", params)),
  show(page) {
    fill($("volume-list"), silence(page), table(
      ["Volume", "Health", "Owner", "Clients", "#Traffic", "#Size", "#Copies", "#Snapshots", "Archive", "History"],
      page.rows.map(v => [el("strong", v.name), health(v), owner(v),
        v.client_count ? linkTo("clients", "volume", v.name, some(v.clients, v.client_count, 3)) : el("span.dim", "none"),
        rate(v.bytes_per_second), bytes(v.size), v.copies, number(v.snapshots), archive(v.archive), linkTo("incidents", "volume", v.name, "incidents")])));
    fill($("volume-pager"), pager(page));
  },
};

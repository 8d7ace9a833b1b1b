import { $, el, fill, table, badge, number, some, bytes, rate } from "./dom.js";
import { ask, link, withParams } from "./place.js";
import { pager } from "./pager.js";
import { silence } from "./clients.js";

function health(v) {
  const tone = { "healthy": "good", "unavailable": "bad", "clients hurt": "bad" }[v.health] ?? "warn";
  const units = v.units.unavailable - (v.units.unknown ?? 0) || v.units.unknown || v.units.degraded - (v.units.two_of_three ?? 0) || v.units.degraded;
  return [badge(tone, v.health), units > 0 && v.health !== "clients hurt" && el("span.dim", `${number(units)} of ${number(v.units.total)} units`)];
}

function owner(v) {
  if (!v.owner) return el("span.dim", v.shared ? "shared" : "none");
  return [v.owner.identity, !v.owner.connected && el("span.warn", v.owner.gateway_down ? " (its gateway is down)" : " (not connected)")];
}

export const volumes = {
  load: params => ask(withParams("volumes", params)),
  show(page) {
    fill($("volume-list"), silence(page), table(
      ["Volume", "Health", "Owner", "Clients", "#Traffic", "#Size", "#Copies", "#Snapshots", "History"],
      page.rows.map(v => [el("strong", v.name), health(v), owner(v),
        v.client_count ? link("clients", { search: v.name }, some(v.clients, v.client_count, 3)) : el("span.dim", "none"),
        rate(v.bytes_per_second), bytes(v.size), v.copies, number(v.snapshots), link("incidents", { search: v.name }, "incidents")])));
    fill($("volume-pager"), pager(page));
  },
};

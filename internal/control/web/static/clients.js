// Who is busy, and who is hurt.
import { $, el, fill, table, badge, share, number, some, rate, wait, moved, count } from "./dom.js";
import { ask, link, linkTo, withParams } from "./place.js";
import { pager } from "./pager.js";

const tones = { failing: "bad", slowed: "warn", backlogged: "info", served: "good" };
const state = a => badge(tones[a.state], a.state);
const use = a => el("span", linkTo("clients", "client", a.client), " on ", linkTo("volumes", "volume", a.volume));

export const silence = page => page.silent_gateways?.length > 0 &&
  el("p.warn", `No answer from ${some(page.silent_gateways)}, whose clients are left out.`);

export function showWho({ hurt, busiest, total }) {
  const harm = a => [a.errors && `${count(a.errors, "error")} since it connected`,
    a.state === "slowed" && `waits ${wait(a.longest_wait_ms)}`].filter(Boolean).join(", ");
  fill($("hurt"),
    hurt.count === 0 && el("p.dim", "No client is seen to get errors or long waits."),
    hurt.rows.map(a => el("div.bar.item", el("span", state(a), use(a)), el("strong", harm(a)))),
    hurt.count > hurt.rows.length && el("p.item", link("clients", { worst: "on" }, `and ${number(hurt.count - hurt.rows.length)} more`)),
    silence(hurt));
  fill($("busiest"),
    busiest.count === 0 && el("p.dim", "No data is being read or written."),
    busiest.rows.map(a => el("div.item",
      el("div.bar", use(a), el("strong", rate(moved(a)))), share(moved(a), moved(total)),
      a.state === "backlogged" && el("p.dim", state(a), "asks for more than it can get"))));
}

export const clients = {
  load: params => ask(withParams("clients", params)),
  show(page) {
    fill($("client-list"), silence(page), table(
      ["Client", "State", "Volume", "Gateway", "#Connections", "#Read", "#Write", "#IOPS", "#p99", "#Longest wait", "#Own connection", "#Errors"],
      page.rows.map(a => [el("strong", a.client), state(a), linkTo("volumes", "volume", a.volume), a.gateway, number(a.connections),
        rate(a.read_bytes_per_second), rate(a.write_bytes_per_second), number(a.iops),
        wait(a.p99_ms), wait(a.longest_wait_ms), wait(a.connection_wait_ms), number(a.errors)])));
    fill($("client-pager"), pager(page));
  },
};

import { $, el, fill, table, badge, facts, number, count, some, rate, wait, duration, clock } from "./dom.js";
import { ask, link, withParams } from "./place.js";

const latest = 2, namedClients = 8;

const tone = i => i.harmful ? "bad" : i.end && !i.incomplete ? "good" : "warn";
const state = i => badge(tone(i), !i.end ? "ongoing" : i.harmful ? "harmful" : i.incomplete ? "harm unknown" : "harmless");
const inOrder = causes => causes.toSorted((a, b) => Date.parse(a.start) - Date.parse(b.start));
const day = time => new Date(time).toLocaleDateString("en-GB", { day: "numeric", month: "short" });
const when = i => `${day(i.start)}, ${clock(i.start)}` + (i.end ? `, for ${duration((Date.parse(i.end) - Date.parse(i.start)) / 1000)}` : "");

// toIncident leads to the list that begins with it, and that names all its clients.
export const toIncident = id => link("incidents", { before: id + 1 }, `Incident ${id}`);

export function showLatest({ rows }) {
  fill($("latest"), rows.length === 0 && el("p.dim", "None so far."),
    rows.slice(0, latest).map(i => el("div.item", el("p", state(i), toIncident(i.id), el("span.dim", ` ${when(i)}`)), el("p", i.summary))));
}

function describe(i, whole) {
  const part = (title, ...body) => el("div.scrolls", el("h4", title), ...body), list = items => el("ul", items.map(item => el("li", item)));
  const hurt = whole ? i.clients : i.clients.slice(0, namedClients);
  return el(`article.incident.is-${tone(i)}`,
    el("p", state(i), toIncident(i.id), el("span.dim", ` ${when(i)}`)),
    el("h3", i.summary),
    el("div.thirds",
      part("What was wrong", list(inOrder(i.causes).map(c => [el("span.dim", `${c.found_late ? "by " : ""}${clock(c.start)} `), c.sentence])),
        i.busiest.length > 0 && [el("h4", "Busiest meanwhile"), list(i.busiest.map(b => `${b.client} on ${b.volume}, ${rate(b.bytes_per_second)}`))]),
      part(i.harmful || hurt.length === 0 ? "Who was hurt" : "Who waited briefly",
        table(["Client", "Volume", "#Stall", "#Errors"], hurt.map(c => [c.client, c.volume, wait(c.longest_stall_ms), number(c.errors)])) ||
          !i.stranded_clients && el("p.dim", "Nobody, as far as the gateways saw."),
        i.stranded_clients > 0 && el("p", `${count(i.stranded_clients, "client")} needed another gateway.`),
        i.client_count > hurt.length && el("p.dim", `and at least ${number(i.client_count - hurt.length)} more`),
        facts({
          "Longest stall": wait(i.longest_stall_ms),
          ...i.one_copy_seconds > 0 && { "On one copy": duration(i.one_copy_seconds) },
          ...i.volumes.length > 0 && { "Volumes": some(i.volumes, i.volumes.length, whole ? Infinity : 6) + (i.more_volumes ? ", and others that were not kept" : "") },
        })),
      part("What the managers did", i.reactions.length ? list(i.reactions.map(r => r.sentence)) : el("p.dim", "Nothing."))));
}

export const incidents = {
  load: params => ask(withParams("incidents", params)),
  show({ rows, more }, _, params) {
    fill($("incident-list"), rows.length === 0 && el("p.dim", "None found."), rows.map(i => describe(i, i.id + 1 === Number(params.before))));
    fill($("incident-pager"),
      Boolean(params.before) && link("incidents", { ...params, before: 0 }, "Newest"),
      more && link("incidents", { ...params, before: rows.at(-1).id }, "Older"));
  },
};

// The views of the hardware: its room, and its machines.
import { $, el, fill, table, tile, badge, share, number, count, some, bytes, percent } from "./dom.js";
import { ask, linkTo } from "./place.js";
import { pager } from "./pager.js";

const size = 50, fullest = 20;
const nearlyFull = 0.85;

const used = r => r.use_unknown ? badge("warn", "unknown") : share(r.used_bytes, r.capacity_bytes, r.used_bytes >= nearlyFull * r.capacity_bytes && "bad");
const stored = r => !r.use_unknown ? bytes(r.used_bytes) : r.used_bytes > 0 ? `at least ${bytes(r.used_bytes)}` : "unknown";
const of = r => `${stored(r)} of ${bytes(r.capacity_bytes)}`;

const held = (found, field) => found && ` · ${found.partial ? "at least " : ""}${bytes(found[field])}`;

function loss(rack) {
  if (rack.loss_fits) return badge("good", "fits");
  return badge("warn", rack.too_few_racks ? "too few racks" : rack.short_bytes ? `${bytes(rack.short_bytes)} short` : "unknown");
}

export const capacity = {
  load: () => ask("capacity"),
  show(c, status) {
    const full = name => status.attention.some(n => n.name === name && n.state.includes("full"));
    fill($("room"),
      tile(`Used, of ${bytes(c.capacity_bytes)}`, c.use_unknown ? stored(c) : `${stored(c)} · ${percent(c.used_bytes, c.capacity_bytes)}`, c.use_unknown && "warn"),
      tile("Promised to volumes", `${bytes(c.promised_bytes)} · ${percent(c.promised_bytes, c.capacity_bytes)}`),
      tile("The loss of a rack", c.rack_loss_fits ? "would fit" : "may not fit", !c.rack_loss_fits && "warn"),
      c.archives > 0 && tile(`In ${count(c.archives, "archive")}`, bytes(c.archive_bytes ?? 0)),
      tile("Snapshots", [number(c.snapshots), held(c.reclaimable, "snapshot_bytes")].join("")),
      tile("Volumes in the trash", [number(c.trashed_volumes), held(c.reclaimable, "trash_bytes")].join("")));
    fill($("racks"), table(["Rack", "#Servers", "Used", "#Stored", "#Spare", "Its loss"],
      c.racks.map(r => [linkTo("machines", "rack", r.name), number(r.servers), used(r), of(r), bytes(r.spare_bytes), loss(r)])));
    fill($("fullest"), table(["Server", "Rack", "Used", "#Stored", "#Spare"], c.servers.slice(0, fullest).map(s =>
      [[linkTo("machines", "name", s.name), " ", full(s.name) && badge("bad", "full")], s.rack, used(s), of(s), bytes(s.spare_bytes)])),
      c.unheard_servers.length > 0 && el("p.warn", `The use of ${some(c.unheard_servers)} is not known.`));
  },
};

const well = n => ["up", "leader", "follower"].includes(n.state);
const sum = (nodes, field) => nodes.reduce((total, n) => total + (n[field] ?? 0), 0);
const distinct = (nodes, field) => [...new Set(nodes.map(n => n[field]))].join(", ");

// row is a machine's: all its servers, or one gateway or manager.
function row(nodes) {
  const [{ machine, name, role, rack }] = nodes, server = role === "server";
  const room = { used_bytes: sum(nodes, "used_bytes"), capacity_bytes: sum(nodes, "capacity_bytes"), use_unknown: nodes.some(n => n.use_unknown) };
  const states = [...Map.groupBy(nodes, n => n.state)].map(([state, same]) =>
    el("div", badge(well(same[0]) ? "good" : "warn", state), some(same.map(n => n.name))));
  return [el("strong", machine ?? name), role, rack, states, server && used(room), server && of(room), server && number(sum(nodes, "copies")),
    role === "gateway" && number(sum(nodes, "connections")), nodes[0].addr.replace(/:\d+$/, ""), distinct(nodes, "version")];
}

// searchFor returns a test of a machine's nodes. It takes parts of words, or the whole name that linkTo gives.
function searchFor(text) {
  const [, field, name] = text.match(/^(name|rack)=(.*)$/s) ?? [];
  if (field) return group => group.some(n => n[field] === name);
  const words = text.toLowerCase().split(/\s+/);
  return group => words.every(word => group.some(n => [n.machine, n.name, n.role, n.rack, n.state].join(" ").toLowerCase().includes(word)));
}

export const machines = {
  load: () => ask("nodes"),
  show(nodes, status, params) {
    const all = [...status.managers.map(m => ({ ...m, role: "manager" })), ...nodes];
    const found = [...Map.groupBy(all, n => `${n.role} ${n.rack} ${n.machine ?? n.name}`).values()].filter(searchFor((params.search ?? "").trim()))
      .sort((a, b) => a.every(well) - b.every(well));
    const offset = params.offset > 0 && params.offset < found.length ? Math.floor(params.offset) : 0, rows = found.slice(offset, offset + size);
    fill($("machine-list"), table(["Machine", "Role", "Rack", "Nodes", "Used", "#Stored", "#Copies", "#Clients", "Address", "Release"], rows.map(row)));
    fill($("machine-pager"), pager({ rows, offset, size, count: found.length }));
  },
};

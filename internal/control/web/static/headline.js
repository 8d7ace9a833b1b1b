// The headline says whether clients are being served, and what has lately hurt them.
import { $, fill, count, some } from "./dom.js";
import { toIncident } from "./incidents.js";

const tones = { "served": "good", "at-risk": "warn", "slow": "warn", "unknown": "warn", "failing": "bad" };

// units.unavailable includes those of which nobody can tell.
export const unserved = s => s.units.unavailable - (s.units.unknown ?? 0);

export const onOneCopy = s => s.units.degraded - (s.units.two_of_three ?? 0) + (s.units.one_in_reach ?? 0);

function troubles(s) {
  return [
    ...[...Map.groupBy(s.attention, n => n.state)].map(([state, nodes]) => `${some(nodes.map(n => n.name), nodes.length, 4)} ${state}`),
    unserved(s) && `${count(unserved(s), "unit")} unavailable`,
    s.units.unknown && `service unknown for ${count(s.units.unknown, "unit")}`,
    s.verdicts.length && `${count(s.verdicts.length, "verdict")} standing`,
    s.settling.length && `${count(s.settling.length, "fault")} settling`,
    onOneCopy(s) && `${count(onOneCopy(s), "unit")} on one copy`,
    s.units.two_of_three && `${count(s.units.two_of_three, "unit")} on two of three copies`,
    s.units.missing && `${count(s.units.missing, "unit")} missing blocks`,
    ...s.managers.filter(m => m.state !== "leader" && m.state !== "follower").map(m => `manager ${m.name} ${m.state}`),
    s.maintenance && "maintenance mode",
    s.moves_paused && "moves paused",
  ].filter(Boolean);
}

// showHeadline takes null if the status is out of date.
export function showHeadline(s) {
  const harm = s?.incidents;
  $("headline").className = `is-${tones[s?.serving.state ?? "unknown"]}`;
  document.title = `Causeway: ${s?.serving.state ?? "unknown"}`;
  fill($("serving"), s?.serving.headline ?? "The cluster's present state is not known");
  fill($("troubles"), s && [`${count(s.serving.clients, "client")} connected`, ...troubles(s)].join(" · "));
  fill($("last-harm"), harm?.last_harmful > 0 &&
    [`${count(harm.harmful_last_hour, "harmful incident")} in the last hour. `, toIncident(harm.last_harmful), `: ${harm.last_summary}`]);
}

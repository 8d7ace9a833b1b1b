// Small charts of the last ten minutes.
import { $, el, set, fill, rate, wait, clock, moved } from "./dom.js";

const width = 600, height = 100;
const shortest = 60000, gap = 5000; // milliseconds

// least keeps an idle cluster's noise from filling the chart.
const charts = [
  { title: "Throughput", value: moved, format: rate, least: 1 << 20 },
  { title: "Worst wait", value: p => p.longest_wait_ms, format: wait, least: 42 },
  { title: "Copying", value: p => p.copy_bytes_per_second, format: rate, least: 1 << 20 },
];

function svg(tag, attributes, ...children) {
  const node = set(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes);
  node.append(...children);
  return node;
}

// runs splits the points where some are missing, so that no line is drawn through what nobody knows.
function runs(points) {
  const all = [];
  points.forEach((p, i) => i > 0 && p.at - points[i - 1].at < gap ? all.at(-1).push(p) : all.push([p]));
  return all;
}

export function showCharts(traffic) {
  const points = traffic.map(p => ({ ...p, at: Date.parse(p.time) })), last = points.at(-1);
  if (!last) return fill($("charts"));
  const span = Math.max(shortest, last.at - points[0].at), x = at => (width * (1 - (last.at - at) / span)).toFixed(1);
  const hurt = points.filter(p => p.failing_clients + p.slowed_clients > 0);
  const bands = hurt.map(p => `M${x(p.at - 1050)} 0H${x(p.at)}V${height}H${x(p.at - 1050)}Z`).join("");
  fill($("charts"), charts.map(({ title, value, format, least }) => {
    const peak = Math.max(...points.map(value)), y = p => (height - (height - 4) * value(p) / Math.max(peak, least)).toFixed(1);
    const line = run => `M${run.map(p => `${x(p.at)} ${y(p)}`).join("L")}`;
    const area = run => `${line(run)}V${height}H${x(run[0].at)}Z`;
    return el("section.chart",
      el("div.bar", el("h2", title, " ", el("small", `peak ${format(peak)}`)), el("strong", format(value(last)))),
      svg("svg", { viewBox: `0 0 ${width} ${height}`, preserveAspectRatio: "none", "aria-hidden": true },
        svg("path", { class: "hurt", d: bands }),
        svg("path", { class: "area", d: runs(points).map(area).join("") }),
        svg("path", { class: "line", d: runs(points).map(line).join("") })),
      el("div.bar.axis", el("span", clock(last.at - span)), hurt.length > 0 && el("span.key", "clients hurt"), el("span", clock(last.at))));
  }));
}

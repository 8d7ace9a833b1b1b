// Helpers for building the page. Strings become text nodes and nothing is ever
// parsed as HTML, so a volume's or node's name stays text.

export const $ = id => document.getElementById(id);

// el("p.dim", "text", child) makes <p class="dim">. Children that are false or null are left out.
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const node = document.createElement(tag);
  node.className = classes.join(" ");
  node.append(...children.flat().filter(c => c !== false && c != null));
  return node;
}

// fill replaces a node's children unless they are the same, which keeps the user's text selection.
export function fill(node, ...children) {
  const next = el("div", ...children);
  const same = node.childNodes.length === next.childNodes.length &&
    [...next.childNodes].every((c, i) => c.isEqualNode(node.childNodes[i]));
  if (!same) node.replaceChildren(...next.childNodes);
}

export function table(heads, rows) {
  return el("table", el("tr", heads.map(h => el("th", h))), rows.map(r => el("tr", r.map(c => el("td", c)))));
}

export function progress(value, max) {
  return Object.assign(el("progress"), { max: max || 1, value });
}

export const number = n => n.toLocaleString("en");
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

// some lists the first few of total names.
export function some(names, total = names.length, limit = 6) {
  const shown = names.slice(0, limit);
  return shown.join(", ") + (total > shown.length ? ` and ${number(total - shown.length)} more` : "");
}

export function bytes(n) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  let i = 0;
  for (; n >= 1024 && i < units.length - 1; i++) n /= 1024;
  return `${n.toFixed(i > 0 && n < 10 ? 1 : 0)} ${units[i]}`;
}

export function duration(seconds) {
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  if (seconds < 5400) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}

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

export function set(node, attributes) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  return node;
}

// fill gives a node these children. It changes only what differs, which keeps the keyboard's focus and any selected text.
export const fill = (node, ...children) => patch(node, el("div", ...children));

function patch(node, model) {
  const wanted = [...model.childNodes];
  wanted.forEach((next, i) => {
    const old = node.childNodes[i];
    if (!old) return node.append(next);
    if (old.isEqualNode(next)) return;
    if (old.nodeName !== next.nodeName || old.nodeType === Node.TEXT_NODE) return old.replaceWith(next);
    for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of next.attributes) old.setAttribute(name, value);
    patch(old, next);
  });
  while (node.childNodes.length > wanted.length) node.lastChild.remove();
}

// table is false if there are no rows. A head that starts with # is that of a column of numbers.
export function table(heads, rows) {
  const cell = (tag, content, i) => el(heads[i].startsWith("#") ? `${tag}.number` : tag, content);
  return rows.length > 0 && el("table",
    el("tr", heads.map((h, i) => cell("th", h.replace("#", ""), i))), rows.map(r => el("tr", r.map((c, i) => cell("td", c, i)))));
}

// prose sets what a sentence has between backticks as code.
export const prose = sentence => sentence.split(/`([^`]*)`/).map((part, i) => i % 2 ? el("code", part) : part);

export const badge = (tone, text) => el(`span.kind.${tone}`, text);
export const tile = (label, value, tone) => el(tone ? `div.${tone}` : "div", el("dt", label), el("dd", value));
export const facts = pairs => el("dl.facts", Object.entries(pairs).flatMap(([name, value]) => [el("dt", name), el("dd", value)]));
export const share = (part, whole, tone) => el(tone ? `span.share.${tone}` : "span.share", progress(part, whole), el("span", percent(part, whole)));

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
  for (; Math.round(n) >= 1024 && i < units.length - 1; i++) n /= 1024;
  return `${n.toFixed(i > 0 && n < 10 ? 1 : 0)} ${units[i]}`;
}

export const percent = (part, whole) => `${number(Math.round(100 * part / (whole || 1)))}%`;
export const rate = n => `${bytes(n)}/s`;
export const moved = r => r.read_bytes_per_second + r.write_bytes_per_second;
export const wait = ms => ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${ms.toFixed(ms > 0 && ms < 10 ? 1 : 0)} ms`;
export const clock = time => new Date(time).toLocaleTimeString("en-GB");

export function duration(seconds) {
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  if (seconds < 5400) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}

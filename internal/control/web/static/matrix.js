// The heat map. Servers are its columns, grouped by rack, because there are
// more of them than gateways and screens are wide.
import { $, el, fill, count, some } from "./dom.js";

const states = { ".": "up", "X": "cut", "~": "impaired", "?": "unknown" };
const isFault = cell => cell === "X" || cell === "~";
const glyphSize = 11; // the least cell that has room for a symbol
const top = 44;

// colours resolves the style sheet's palette, which a canvas cannot use directly.
function colours() {
  const probe = document.body.appendChild(el("span"));
  const names = ["up", "cut", "impaired", "unknown", "card", "text", "dim", "accent", "bad"];
  const palette = Object.fromEntries(names.map(name => {
    probe.style.color = `var(--${name})`;
    return [name, getComputedStyle(probe).color];
  }));
  probe.remove();
  return palette;
}

function context(canvas, width, height) {
  const scale = devicePixelRatio;
  Object.assign(canvas, { width: width * scale, height: height * scale });
  Object.assign(canvas.style, { width: `${width}px`, height: `${height}px` });
  const g = canvas.getContext("2d");
  g.scale(scale, scale);
  return g;
}

function drawCell(g, palette, cell, x, y, w, h) {
  const size = Math.min(w, h), gap = size >= 24 ? 3 : size >= 6 ? 1 : 0;
  w -= gap; h -= gap;
  g.fillStyle = palette[states[cell]];
  if (cell !== "?") g.fillRect(x, y, w, h);
  else if (size < glyphSize) g.fillRect(x + (w >> 1), y + (h >> 1), 1, 1);
  else {
    g.strokeStyle = palette.unknown;
    g.lineWidth = 1;
    g.strokeRect(x + .5, y + .5, w - 1, h - 1);
  }
  if (cell === "." || size < glyphSize) return;
  g.fillStyle = { "X": palette.card, "~": "#000", "?": palette.dim }[cell];
  g.font = `bold ${Math.min(26, size - 2)}px system-ui, sans-serif`;
  g.textAlign = "center";
  g.textBaseline = "middle";
  g.fillText(cell === "X" ? "×" : cell, x + w / 2, y + h / 2 + 1);
}

// placeLabels draws those labels that fit, the most urgent first.
function placeLabels(labels, draw) {
  const taken = [];
  for (const label of labels.toSorted((a, b) => b.stress - a.stress)) {
    if (taken.some(t => Math.abs(t.at - label.at) < (t.size + label.size) / 2)) continue;
    taken.push(label);
    draw(label);
  }
}

export class Matrix {
  #canvas = $("matrix");
  #data = { servers: [], gateways: [], rows: [] };
  #columns = []; // the servers shown: {name, rack, cells, faults, stress, x}
  #rows = [];    // the gateways shown: {name, index, faults, stress}
  #left = 0; #w = 1; #h = 1;
  #room = 0;      // the width that it was drawn for
  #anchor = null; // where the selection began
  #cursor = null; // where it ends
  #pointed = null; // the names that the line underneath describes: {servers, gateways}
  #onSelect;

  // The selection is kept by name, so that it survives nodes that come and go.
  servers = [];
  gateways = [];

  constructor(onSelect) {
    this.#onSelect = onSelect;
    const c = this.#canvas;
    c.onpointerdown = e => {
      c.setPointerCapture(e.pointerId);
      this.#select(this.#locate(e), e.shiftKey);
    };
    c.onpointermove = e => {
      const at = this.#locate(e);
      if (c.hasPointerCapture(e.pointerId)) this.#select(at, true);
      this.#point(at);
    };
    c.onpointerleave = () => this.#point(null);
    c.onkeydown = e => this.#key(e);
    $("faulty").onchange = () => this.draw();
    matchMedia("(prefers-color-scheme: dark)").onchange = () => this.draw();
  }

  update(data) {
    const room = $("frame").clientWidth;
    if (room === this.#room && JSON.stringify(data) === JSON.stringify(this.#data)) return;
    this.#data = data;
    this.#describe();
    this.draw();
  }

  draw() {
    const palette = colours();
    this.#room = $("frame").clientWidth;
    this.#choose();
    this.#stress();
    const g = this.#layOut();
    const tally = { ".": 0, "X": 0, "~": 0, "?": 0 };
    for (const column of this.#columns) {
      this.#rows.forEach((row, i) => drawCell(g, palette, column.cells[row.index], column.x, this.#y(i), this.#w, this.#h));
    }
    for (const cells of this.#data.rows) for (const cell of cells) tally[cell]++;
    this.#ringLoneFaults(g, palette);
    this.#label(g, palette);
    this.#outline(g, palette);
    $("legend").replaceChildren(...Object.entries(states).map(([cell, name]) => {
      const swatch = el("canvas");
      drawCell(context(swatch, 16, 16), palette, cell, 0, 0, 16, 16);
      return el("li", swatch, `${tally[cell].toLocaleString("en")} ${name}`);
    }));
    this.#canvas.ariaLabel = `${count(this.#data.servers.length, "server")} by ` +
      `${count(this.#data.gateways.length, "gateway")}: ${count(tally.X, "link")} cut, ${tally["~"]} impaired, ${tally["?"]} unknown`;
  }

  #y(row) { return top + row * this.#h; }

  // choose picks the nodes to show. The managers send servers sorted by rack.
  #choose() {
    const { servers, gateways, rows } = this.#data;
    this.#columns = servers.map((s, i) => ({ ...s, cells: rows[i], stress: 0, faults: [...rows[i]].filter(isFault).length }));
    this.#rows = gateways.map((g, index) => ({ ...g, index, stress: 0, faults: rows.filter(r => isFault(r[index])).length }));
    if ($("faulty").checked && this.#rows.some(r => r.faults)) {
      this.#columns = this.#columns.filter(c => c.faults);
      this.#rows = this.#rows.filter(r => r.faults);
    }
  }

  #layOut() {
    const columns = this.#columns, racks = new Set(columns.map(c => c.rack)).size;
    const fit = (room, n, least, most) => Math.max(least, Math.min(most, Math.floor(room / Math.max(n, 1))));
    this.#left = Math.min(140, 18 + 8 * Math.max(2, ...this.#rows.map(r => r.name.length)));
    const room = $("frame").clientWidth - this.#left - 16, gap = columns.length > 40 ? 4 : 12;
    this.#w = fit(room - gap * racks, columns.length, 2, 84);
    this.#h = fit(480, this.#rows.length, 3, Math.min(64, Math.max(this.#w, 14)));
    let x = this.#left;
    columns.forEach((c, i) => {
      if (i > 0 && c.rack !== columns[i - 1].rack) x += gap;
      c.x = x;
      x += this.#w;
    });
    return context(this.#canvas, x + 16, this.#y(this.#rows.length) + 8);
  }

  // One bad cell among 48,000 is a few pixels, so it gets a ring.
  #ringLoneFaults(g, palette) {
    if (Math.min(this.#w, this.#h) >= glyphSize) return;
    g.strokeStyle = palette.bad;
    g.lineWidth = 1.5;
    this.#eachFault((column, row, c, r) => {
      if (!this.#alone(c, r) || column.faults >= 8) return;
      g.beginPath();
      g.arc(column.x + this.#w / 2, this.#y(r) + this.#h / 2, 8, 0, 2 * Math.PI);
      g.stroke();
    });
  }

  #faulty(c, r) { return isFault(this.#columns[c]?.cells[this.#rows[r]?.index]); }

  #alone(c, r) { return !(this.#faulty(c - 1, r) || this.#faulty(c + 1, r) || this.#faulty(c, r - 1) || this.#faulty(c, r + 1)); }

  #eachFault(visit) {
    this.#columns.forEach((column, c) => this.#rows.forEach((row, r) => this.#faulty(c, r) && visit(column, row, c, r)));
  }

  // A node's name is stressed for the faults that it could explain. Otherwise
  // one dead server would turn every gateway's name red.
  #stress() {
    this.#eachFault((column, row, c, r) => {
      const ofColumn = column.faults / this.#data.gateways.length, ofRow = row.faults / this.#data.servers.length;
      if (this.#alone(c, r) || ofColumn >= ofRow) column.stress += 1 + column.faults;
      if (this.#alone(c, r) || ofRow >= ofColumn) row.stress += 1 + row.faults;
    });
  }

  #label(g, palette) {
    const font = bold => g.font = `${bold ? "bold " : ""}12px system-ui, sans-serif`;
    const write = (node, x, y, width) => {
      font(node.stress);
      g.fillStyle = node.stress ? palette.bad : palette.dim;
      g.fillText(node.name, x, y, width);
    };
    g.textBaseline = "middle";
    g.textAlign = "center";
    for (const [rack, members] of Map.groupBy(this.#columns, c => c.rack)) {
      const from = members[0].x, width = members.length * this.#w;
      font(true);
      g.fillStyle = palette.text;
      g.fillText(rack, from + width / 2, 9, width + 4);
      g.fillStyle = palette.unknown;
      g.fillRect(from, 19, width - (this.#w >= 24 ? 3 : 0), 2);
    }
    // Where not every name fits, only stressed ones are drawn.
    font(true);
    const servers = this.#columns.map(c => ({ ...c, at: c.x + this.#w / 2, size: g.measureText(c.name).width + 6 }));
    const roomy = servers.every(s => s.size <= this.#w);
    placeLabels(servers.filter(s => roomy || s.stress), s => write(s, s.at, 33));
    g.textAlign = "right";
    const gateways = this.#rows.map((r, i) => ({ ...r, at: this.#y(i) + this.#h / 2, size: 13 }));
    placeLabels(gateways.filter((r, i) => this.#h >= 13 || r.stress || i % 10 === 9),
      r => write(r, this.#left - 8, r.at, this.#left - 8));
  }

  #outline(g, palette) {
    const columns = this.#columns.filter(c => this.servers.includes(c.name));
    const rows = this.#rows.flatMap((r, i) => this.gateways.includes(r.name) ? [i] : []);
    if (!columns.length || !rows.length) return;
    const x = columns[0].x, y = this.#y(rows[0]);
    g.strokeStyle = palette.accent;
    g.lineWidth = 2.5;
    g.strokeRect(x - 1.5, y - 1.5, columns.at(-1).x + this.#w - x, this.#y(rows.at(-1) + 1) - y);
  }

  // locate returns the columns and rows under the pointer, each as [first, last].
  // A node's label stands for all its links, and a rack's for all its servers'.
  #locate({ offsetX: x, offsetY: y }) {
    const columns = this.#columns, lastRow = this.#rows.length - 1;
    if (!columns.length || lastRow < 0) return null;
    const c = Math.max(0, columns.findLastIndex(c => c.x <= x));
    const r = Math.min(lastRow, Math.floor((y - top) / this.#h));
    const inRack = o => o.rack === columns[c].rack;
    return {
      columns: x < this.#left ? [0, columns.length - 1] : y < 22 ? [columns.findIndex(inRack), columns.findLastIndex(inRack)] : [c, c],
      rows: y < top ? [0, lastRow] : [r, r],
    };
  }

  #select(at, extend) {
    this.#cursor = at;
    if (!extend || !this.#anchor || !at) this.#anchor = at;
    const span = (nodes, axis) => {
      const ends = at ? [...at[axis], ...this.#anchor[axis]] : [];
      return nodes.slice(Math.min(...ends), Math.max(...ends) + 1).map(n => n.name);
    };
    this.servers = span(this.#columns, "columns");
    this.gateways = span(this.#rows, "rows");
    this.#onSelect();
    this.draw();
  }

  #key(e) {
    if (e.key === "Escape") return this.#select(null);
    const step = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] }[e.key];
    if (!step || !this.#columns.length || !this.#rows.length) return;
    e.preventDefault();
    const move = (from, by, nodes) => Array(2).fill(from ? Math.max(0, Math.min(nodes.length - 1, from[0] + by)) : 0);
    const at = { columns: move(this.#cursor?.columns, step[0], this.#columns), rows: move(this.#cursor?.rows, step[1], this.#rows) };
    this.#select(at, e.shiftKey);
    this.#point(at);
  }

  #point(at) {
    const names = (nodes, [first, last]) => nodes.slice(first, last + 1).map(n => n.name);
    this.#pointed = at && { servers: names(this.#columns, at.columns), gateways: names(this.#rows, at.rows) };
    this.#describe();
  }

  #describe() {
    const places = side => this.#data[side].flatMap((n, i) => this.#pointed?.[side].includes(n.name) ? [i] : []);
    const gateways = places("gateways"), cells = places("servers").flatMap(s => gateways.map(g => this.#data.rows[s][g]));
    const names = side => some(this.#pointed[side], undefined, 2);
    fill($("pointed"), cells.length > 0 && `${names("servers")} ↔ ${names("gateways")}: ` +
      (cells.length === 1 ? states[cells[0]] : `${cells.filter(isFault).length} of ${cells.length} links faulty`));
  }
}

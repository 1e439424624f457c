// Where nodes lie on the map. Metros are far apart for their size, so each keeps its own geography, in kilometres,
// and they are set side by side.

/**
 * @typedef {import("./api.js").Node} Node
 * @typedef {{x: number, y: number}} Point
 * @typedef {Point & {cell: Point[]}} Place
 * @typedef {Point & {name: string, width: number, height: number}} Box A rectangle around its centre.
 * @typedef {{places: Map<string, Place>, metros: Box[], whole: Box, spacing: number}} Layout
 */

const kmPerDegree = 111.195;

export const distance = (/** @type {Point} */ a, /** @type {Point} */ b) =>
  Math.sqrt((a.x - b.x) ** 2 + (a.y - b.y) ** 2);

/** @param {Node[]} nodes @param {number} aspect The map's width over its height. @returns {Layout} */
export function layOut(nodes, aspect) {
  const towns = [...new Set(nodes.map((node) => node.metro))].sort().map((name) => {
    const own = nodes.filter((node) => node.metro === name);
    return { name, ...survey(own) };
  });
  const width = Math.max(...towns.map((town) => town.box.width)) * 1.06;
  const height = Math.max(...towns.map((town) => town.box.height)) * 1.08;
  const rowsOf = (/** @type {number} */ columns) => Math.ceil(towns.length / columns);
  const scales = towns.map((_, i) => Math.min(aspect / ((i + 1) * width), 1 / (rowsOf(i + 1) * height)));
  const columns = scales.indexOf(Math.max(...scales)) + 1;
  const rows = rowsOf(columns);

  const places = new Map();
  const metros = towns.map((town, i) => {
    const row = Math.floor(i / columns);
    const inRow = Math.min(columns, towns.length - row * columns);
    const centre = { x: ((i % columns) - (inRow - 1) / 2) * width, y: (row - (rows - 1) / 2) * height };
    const shift = (/** @type {Point} */ p) => ({ x: p.x - town.box.x + centre.x, y: p.y - town.box.y + centre.y });
    for (const [name, place] of town.places) places.set(name, { ...shift(place), cell: place.cell.map(shift) });
    return { ...town.box, ...centre, name: town.name };
  });
  const whole = { name: "", x: 0, y: 0, width: columns * width, height: rows * height };
  return { places, metros, whole, spacing: Math.min(...towns.map((town) => town.spacing)) };
}

/** Lays out one metro. Its regionals stand in a row below it: they serve no cell, and would hide the edges that do. @param {Node[]} nodes */
function survey(nodes) {
  const { lat, lon } = /** @type {Node} */ (nodes[0]);
  /** @type {(Point & {name: string})[]} */
  const edges = [];
  for (const node of nodes.filter((node) => node.kind === "edge")) {
    const x = (((node.lon - lon + 540) % 360) - 180) * kmPerDegree * Math.cos((lat * Math.PI) / 180);
    edges.push(apart({ name: node.name, x, y: (lat - node.lat) * kmPerDegree }, edges));
  }
  const gaps = edges.map((a) => Math.min(...edges.map((b) => (a === b ? Infinity : distance(a, b)))));
  const median = gaps.sort((a, b) => a - b)[gaps.length >> 1] ?? Infinity;
  const spacing = Number.isFinite(median) ? median : 5;
  const places = new Map(edges.map((site) => [site.name, { ...site, cell: cellOf(site, edges, 0.8 * spacing) }]));

  const ground = boxAround(edges.length > 0 ? edges : [{ x: 0, y: 0 }], 1.6 * spacing);
  const regionals = nodes.filter((node) => node.kind === "regional");
  const y = ground.y + ground.height * 0.57;
  regionals.forEach(({ name }, i) => {
    const x = ground.x + (ground.width * (i - (regionals.length - 1) / 2)) / (regionals.length + 3);
    places.set(name, { name, x, y, cell: [] });
  });
  const box = { ...ground, y: ground.y + ground.height * 0.05, height: ground.height * 1.1 };
  return { places, box, spacing };
}

/** @param {Point[]} points @param {number} margin */
function boxAround(points, margin) {
  const [xs, ys] = [points.map((p) => p.x), points.map((p) => p.y)];
  const [left, right, top, bottom] = [Math.min(...xs), Math.max(...xs), Math.min(...ys), Math.max(...ys)];
  return { x: (left + right) / 2, y: (top + bottom) / 2, width: right - left + margin, height: bottom - top + margin };
}

/** Nodes that share a rack share a position, so later ones step aside along a spiral. @template {Point} P @param {P} site @param {Point[]} others */
function apart(site, others) {
  const { x, y } = site;
  for (let step = 1; others.some((other) => distance(site, other) < 0.01); step++) {
    site.x = x + 0.2 * Math.sqrt(step) * Math.cos(2.4 * step);
    site.y = y + 0.2 * Math.sqrt(step) * Math.sin(2.4 * step);
  }
  return site;
}

/** The ground within reach that is nearer to a site than to any other. @param {Point} site @param {Point[]} sites @param {number} reach */
function cellOf(site, sites, reach) {
  const corners = 40;
  let cell = Array.from({ length: corners }, (_, i) => {
    const angle = (2 * Math.PI * i) / corners;
    return { x: site.x + reach * Math.cos(angle), y: site.y + reach * Math.sin(angle) };
  });
  for (const other of sites) {
    if (other === site || distance(site, other) > 2 * reach) continue;
    const beyond = (/** @type {Point} */ p) => distance(p, site) ** 2 - distance(p, other) ** 2;
    cell = cell.flatMap((a, i, all) => {
      const b = all[(i + 1) % all.length] ?? a;
      const t = beyond(a) / (beyond(a) - beyond(b));
      const crossing = t > 0 && t < 1 ? [{ x: a.x + t * (b.x - a.x), y: a.y + t * (b.y - a.y) }] : [];
      return beyond(a) <= 0 ? [a, ...crossing] : crossing;
    });
  }
  return cell;
}

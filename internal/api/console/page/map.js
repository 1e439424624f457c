import { Camera } from "./camera.js";
import { drawCells } from "./cells.js";
import { button, byId } from "./dom.js";
import { distance, layOut } from "./layout.js";
import { Traffic } from "./traffic.js";
import { count, faultOf } from "./words.js";

/** @import { Node, Overview } from "./api.js" */
/** @import { Box, Layout, Point } from "./layout.js" */

/** The live map: its two layers, its view, and what the pointer is on. */
export class CityMap {
  /** @type {Node[]} */
  #nodes = [];
  /** @type {Layout | undefined} */
  #layout;
  /** The names and places that the layout was made for. */
  #roster = "";
  #frame = 0;
  #camera;
  #traffic = new Traffic((name) => {
    const place = this.#layout?.places.get(name);
    return place && this.#camera.toScreen(place);
  });

  /** @param {(node: string) => void} chosen */
  constructor(chosen) {
    const canvas = byId("traffic");
    const click = (/** @type {Point} */ at) => {
      const node = this.#nodeAt(at);
      if (node) chosen(node.name);
    };
    this.#camera = new Camera(canvas, () => this.#redraw(), click);
    canvas.addEventListener("pointermove", (event) => this.#showTip({ x: event.offsetX, y: event.offsetY }));
    canvas.addEventListener("pointerleave", () => this.#showTip(undefined));
    new ResizeObserver(() => this.#redraw()).observe(canvas);
  }

  /** @param {Overview} overview @param {number} nextInMs */
  show({ nodes, moves }, nextInMs) {
    this.#nodes = nodes;
    const roster = nodes.map((node) => [node.name, node.metro, node.lat, node.lon]).join();
    if (roster !== this.#roster && nodes.length > 0) {
      this.#roster = roster;
      this.#layOut();
    }
    this.#traffic.launch(moves, nextInMs);
    this.#redraw();
  }

  /** @param {import("./traffic.js").Marked} marked */
  mark(marked) {
    this.#traffic.marked = marked;
    this.#traffic.redraw();
  }

  #layOut() {
    const { clientWidth, clientHeight } = byId("traffic");
    this.#layout = layOut(this.#nodes, clientWidth / Math.max(1, clientHeight));
    const { whole, metros } = this.#layout;
    const zoomTo = (/** @type {Box} */ box) => () => {
      this.#camera.box = box;
      this.#redraw();
    };
    const each = metros.length > 1 ? metros.map((metro) => button(metro.name, zoomTo(metro), "")) : [];
    byId("metros").replaceChildren(button("All", zoomTo(whole), ""), ...each);
    this.#camera.box = metros.find((metro) => metro.name === this.#camera.box.name) ?? whole;
  }

  #redraw() {
    this.#frame ||= requestAnimationFrame(() => {
      this.#frame = 0;
      this.#camera.measure();
      if (this.#layout) drawCells(this.#nodes, this.#layout, this.#camera);
    });
    this.#traffic.redraw();
  }

  /** A regional has no cell, so it is chosen only from close by. @param {Point} onScreen */
  #nodeAt(onScreen) {
    const at = this.#camera.toMap(onScreen);
    const reach = { edge: this.#layout?.spacing ?? 0, regional: 9 / this.#camera.scale };
    const near = this.#nodes.flatMap((node) => {
      const place = this.#layout?.places.get(node.name);
      return place && distance(place, at) < reach[node.kind] ? [{ node, km: distance(place, at) }] : [];
    });
    return near.sort((a, b) => a.km - b.km)[0]?.node;
  }

  /** @param {Point | undefined} at */
  #showTip(at) {
    const node = at && this.#nodeAt(at);
    const tip = byId("tip");
    tip.hidden = !node;
    if (!at || !node) return;
    const load = `${count(node.calls_per_s)} calls/s, ${count(node.owned)} groups`;
    tip.textContent = `${node.name}\n${faultOf(node)?.text ?? load}`;
    Object.assign(tip.style, { left: `${at.x}px`, top: `${Math.max(at.y, 70)}px` });
  }
}

// The map's moving layer: groups in flight, and whatever is selected.

import { surface } from "./dom.js";
import { colours, nameOf, reasonOf } from "./words.js";

/** @import { Group, Move } from "./api.js" */
/** @import { Point } from "./layout.js" */
/** @typedef {{node?: string, group?: Group}} Marked */

const flightMs = 1500;
const tail = 0.55; // of the way
const maxFlights = 400;

/** A move bends to its right, so that moves in opposite directions don't overlap. @param {Point} a @param {Point} b @param {number} t */
function along(a, b, t) {
  const [dx, dy, bend] = [b.x - a.x, b.y - a.y, 0.6 * t * (1 - t)];
  return { x: a.x + dx * t - dy * bend, y: a.y + dy * t + dx * bend };
}

export class Traffic {
  /** @type {Marked} */
  marked = {};
  /** @type {{move: Move, leaves: number}[]} */
  #flights = [];
  /** @type {Set<string> | undefined} */
  #seen;
  #frame = 0;

  /** @param {(node: string) => Point | undefined} locate Gives a node's place on the screen. */
  constructor(locate) {
    this.locate = locate;
  }

  /** Starts the moves not seen before, spread over the time until the next report. @param {Move[]} moves @param {number} overMs */
  launch(moves, overMs) {
    const keyOf = (/** @type {Move} */ move) => `${move.at} ${nameOf(move.group)}`;
    const fresh = moves.filter((move) => this.#seen && !this.#seen.has(keyOf(move))).reverse();
    this.#seen = new Set(moves.map(keyOf));
    if (matchMedia("(prefers-reduced-motion)").matches) return;
    const flights = fresh.map((move, i) => ({ move, leaves: performance.now() + (overMs * i) / fresh.length }));
    this.#flights = [...this.#flights, ...flights].slice(-maxFlights);
  }

  redraw() {
    this.#frame ||= requestAnimationFrame((now) => {
      this.#frame = 0;
      const { pen } = surface("traffic");
      pen.lineCap = "round";
      this.#flights = this.#flights.filter(({ leaves }) => now - leaves < flightMs * (1 + tail));
      for (const { move, leaves } of this.#flights) {
        if (now > leaves) this.#drawFlight(pen, move, (now - leaves) / flightMs);
      }
      pen.globalAlpha = 1;
      this.#drawMarked(pen);
      if (this.#flights.length > 0) this.redraw();
    });
  }

  /** @param {CanvasRenderingContext2D} pen @param {Move} move @param {number} progress */
  #drawFlight(pen, move, progress) {
    const [from, to] = [this.locate(move.from), this.locate(move.to)];
    if (!from || !to) return;
    const [start, end] = [Math.max(0, progress - tail), Math.min(1, progress)];
    const [last, head] = [along(from, to, start), along(from, to, end)];
    const { colour } = reasonOf(move.reason);
    const fade = pen.createLinearGradient(last.x, last.y, head.x, head.y);
    fade.addColorStop(0, `${colour}00`);
    fade.addColorStop(1, colour);
    const landed = Math.max(0, progress - 1) / tail;
    Object.assign(pen, { strokeStyle: fade, fillStyle: colour, lineWidth: 1.8, globalAlpha: 1 - landed });
    pen.beginPath();
    for (let i = 0; i <= 8; i++) {
      const { x, y } = along(from, to, start + ((end - start) * i) / 8);
      pen.lineTo(x, y);
    }
    pen.stroke();
    pen.beginPath();
    pen.arc(head.x, head.y, 2.4, 0, 2 * Math.PI);
    pen.fill();
  }

  /** @param {CanvasRenderingContext2D} pen */
  #drawMarked(pen) {
    const { node, group } = this.marked;
    /** @param {string} name @param {number} radius @param {string} colour */
    const ring = (name, radius, colour) => {
      const at = this.locate(name);
      if (!at) return;
      Object.assign(pen, { strokeStyle: colour, lineWidth: 2 });
      pen.beginPath();
      pen.arc(at.x, at.y, radius, 0, 2 * Math.PI);
      pen.stroke();
    };
    /** @param {string} from @param {string} to @param {string} colour @param {number[]} dashes @param {boolean} bent */
    const join = (from, to, colour, dashes, bent) => {
      const [a, b] = [this.locate(from), this.locate(to)];
      if (!a || !b) return;
      Object.assign(pen, { strokeStyle: colour, lineWidth: bent ? 2.5 : 1.3 });
      pen.setLineDash(dashes);
      pen.beginPath();
      for (const { x, y } of bent ? Array.from({ length: 17 }, (_, i) => along(a, b, i / 16)) : [a, b])
        pen.lineTo(x, y);
      pen.stroke();
      pen.setLineDash([]);
    };
    if (node) ring(node, 16, "#fff");
    if (!group) return;
    for (const move of group.recent_moves) join(move.from, move.to, colours.warn, [0.1, 6], true);
    for (const copy of group.copies) ring(copy, 7, colours.regional);
    for (const replica of group.replicas.filter((name) => name !== group.owner)) {
      join(group.owner, replica, "#fffc", [], false);
      ring(replica, 10, "#fff");
    }
    ring(group.owner, 10, colours.warn);
    ring(group.owner, 15, colours.warn);
  }
}

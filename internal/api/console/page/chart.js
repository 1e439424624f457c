import { byId, inputById, surface } from "./dom.js";
import { clock, colours, percent, short } from "./words.js";

/** @import { Second } from "./api.js" */

const keptSeconds = 600;
const floors = [0.99, 0.98, 0.96, 0.9, 0.8, 0.5, 0];
const margin = { left: 40, right: 56, top: 6, bottom: 18 };

/** The on-time share of each second as a line, over the calls of that second as an area. */
export class Chart {
  /** @type {Map<number, Second>} */
  #seconds = new Map();
  #now = 0;

  constructor() {
    new ResizeObserver(() => this.#draw()).observe(byId("chart"));
    byId("span").onchange = () => this.#draw();
  }

  /** From when the next report is wanted. A node that was out adds its seconds late, so reports overlap. */
  get since() {
    return Math.max(0, this.#now - 60);
  }

  /** @param {Second[]} seconds @param {number} now The last second that all nodes have reported. */
  add(seconds, now) {
    this.#now = now;
    for (const second of seconds) if (second.at <= now) this.#seconds.set(second.at, second);
    for (const at of this.#seconds.keys()) if (at < now - keptSeconds) this.#seconds.delete(at);
    this.#draw();
  }

  /** @param {number} seconds */
  totalOfLast(seconds) {
    const recent = [...this.#seconds.values()].filter(({ at }) => at > this.#now - seconds);
    return recent.reduce((a, b) => ({ calls: a.calls + b.calls, on_time: a.on_time + b.on_time }), {
      calls: 0,
      on_time: 0,
    });
  }

  #draw() {
    const { pen, width, height } = surface("chart");
    const start = this.#now - Number(inputById("span").value);
    const busy = [...this.#seconds.values()].filter((second) => second.at >= start && second.calls > 0);
    const worst = Math.min(1, ...busy.map((second) => second.on_time / second.calls));
    const floor = floors.find((share) => share <= worst) ?? 0;
    const mostCalls = 1.25 * Math.max(8, ...busy.map((second) => second.calls));
    const [left, right, top, bottom] = [margin.left, width - margin.right, margin.top, height - margin.bottom];
    const x = (/** @type {number} */ at) => left + ((right - left) * (at - start)) / (this.#now - start);
    const y = (/** @type {number} */ part) => bottom - (bottom - top) * part;

    pen.textBaseline = "middle";
    for (const part of [0, 0.5, 1]) {
      Object.assign(pen, { fillStyle: colours.line });
      pen.fillRect(left, Math.round(y(part)), right - left, 1);
      Object.assign(pen, { fillStyle: colours.good, textAlign: "right" });
      pen.fillText(percent(Math.round(1000 * (floor + part * (1 - floor))), 1000), left - 6, y(part));
      Object.assign(pen, { fillStyle: "#9b8ce0", textAlign: "left" });
      pen.fillText(`${short(part * mostCalls)}/s`, right + 6, y(part));
    }
    Object.assign(pen, { fillStyle: colours.dim, textAlign: "center" });
    const tick = [15, 30, 60, 120].find((seconds) => x(start + seconds) - left > 110) ?? 300;
    for (let at = Math.ceil(start / tick) * tick; at <= this.#now; at += tick) {
      pen.fillText(clock(at * 1000), x(at), height - 6);
    }

    const [calls, share] = [new Path2D(), new Path2D()];
    calls.moveTo(left, bottom);
    for (let at = start; at <= this.#now; at++) {
      const second = this.#seconds.get(at);
      calls.lineTo(x(at), y((second?.calls ?? 0) / mostCalls));
      if (!second?.calls) continue;
      const level = y((second.on_time / second.calls - floor) / (1 - floor));
      // A second without calls has no share, so the line breaks there.
      if (!this.#seconds.get(at - 1)?.calls) share.moveTo(x(at) - 0.1, level);
      share.lineTo(x(at), level);
    }
    calls.lineTo(right, bottom);
    const fill = pen.createLinearGradient(0, top, 0, bottom);
    fill.addColorStop(0, "#7048b690");
    fill.addColorStop(1, "#2a3a8630");
    Object.assign(pen, {
      fillStyle: fill,
      strokeStyle: colours.good,
      lineWidth: 2,
      lineJoin: "round",
      lineCap: "round",
    });
    pen.fill(calls);
    pen.stroke(share);
  }
}

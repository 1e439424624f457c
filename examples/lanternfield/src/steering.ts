import { distance, type Point } from "./ground.js";

// Far faster than life, so that a ride across the metro takes a minute.
const metresPerSecond = { walking: 90, riding: 500 };

const directions: Record<string, Point> = {
  ArrowUp: { x: 0, y: -1 },
  ArrowDown: { x: 0, y: 1 },
  ArrowLeft: { x: -1, y: 0 },
  ArrowRight: { x: 1, y: 0 },
  KeyW: { x: 0, y: -1 },
  KeyS: { x: 0, y: 1 },
  KeyA: { x: -1, y: 0 },
  KeyD: { x: 1, y: 0 },
};

/** Moves the player by the keys that are down, or else toward a goal. */
export class Steering {
  riding = false;
  goal: Point | undefined;
  readonly #held = new Set<string>();

  constructor() {
    // A list keeps the keys only if the keyboard led there. After a click they go on steering.
    let clicked: Element | null = null;
    addEventListener("pointerdown", ({ target }) => {
      clicked = target instanceof Element ? target.closest("select") : null;
    });
    addEventListener("keydown", (event) => {
      if (event.code === "Tab") clicked = null;
      if (!directions[event.code] || event.ctrlKey || event.metaKey) return;
      if (event.target instanceof HTMLSelectElement && event.target !== clicked) return;
      event.preventDefault(); // or it would also choose in that list, or scroll the panels
      this.#held.add(event.code);
    });
    addEventListener("keyup", ({ code }) => this.#held.delete(code));
    addEventListener("blur", () => this.#held.clear());
  }

  advance(me: Point, seconds: number): void {
    const stride = seconds * metresPerSecond[this.riding ? "riding" : "walking"];
    const pushes = [...this.#held].flatMap((code) => directions[code] ?? []);
    if (pushes.length > 0) this.goal = undefined;
    const to = this.goal ?? pushes.reduce((p, push) => ({ x: p.x + push.x * stride, y: p.y + push.y * stride }), me);
    const part = Math.min(1, stride / distance(me, to)) || 0;
    Object.assign(me, { x: me.x + (to.x - me.x) * part, y: me.y + (to.y - me.y) * part });
    if (part === 1) this.goal = undefined;
  }
}

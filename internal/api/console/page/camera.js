/** @import { Box, Point } from "./layout.js" */

/** Turns the map's kilometres into pixels, and follows the wheel and the pointer. */
export class Camera {
  /** @type {Box} What is in view. */
  box = { name: "", x: 0, y: 0, width: 1, height: 1 };
  /** Pixels to a kilometre. */
  scale = 1;
  #centre = { x: 0, y: 0 };
  #dragged = 0;

  /** @param {HTMLElement} element @param {() => void} moved @param {(at: Point) => void} clicked */
  constructor(element, moved, clicked) {
    this.element = element;
    element.addEventListener("pointerdown", (event) => {
      element.setPointerCapture(event.pointerId);
      this.#dragged = 0;
    });
    element.addEventListener("pointermove", ({ pointerId, movementX, movementY }) => {
      if (!element.hasPointerCapture(pointerId)) return;
      this.#dragged += Math.abs(movementX) + Math.abs(movementY);
      this.box = { ...this.box, x: this.box.x - movementX / this.scale, y: this.box.y - movementY / this.scale };
      moved();
    });
    element.addEventListener("click", (event) => {
      if (this.#dragged < 5) clicked({ x: event.offsetX, y: event.offsetY });
    });
    element.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.#zoom(Math.exp(event.deltaY / 500), this.toMap({ x: event.offsetX, y: event.offsetY }));
      moved();
    });
  }

  /** Fits the box to the element, clear of the buttons and the legend. */
  measure() {
    const { clientWidth: width, clientHeight: height } = this.element;
    this.scale = Math.max(1e-3, Math.min((width - 24) / this.box.width, (height - 64) / this.box.height));
    this.#centre = { x: width / 2, y: height / 2 };
  }

  /** @param {Point} p */
  toScreen(p) {
    const { box, scale } = this;
    return { x: (p.x - box.x) * scale + this.#centre.x, y: (p.y - box.y) * scale + this.#centre.y };
  }

  /** @param {Point} p */
  toMap(p) {
    const { box, scale } = this;
    return { x: (p.x - this.#centre.x) / scale + box.x, y: (p.y - this.#centre.y) / scale + box.y };
  }

  /** @param {number} factor @param {Point} about */
  #zoom(factor, about) {
    const { name, x, y, width, height } = this.box;
    if (factor < 1 ? width < 0.2 : width > 5000) return;
    const [dx, dy] = [(x - about.x) * factor, (y - about.y) * factor];
    this.box = { name, x: about.x + dx, y: about.y + dy, width: width * factor, height: height * factor };
  }
}

import type { Game } from "./game.js";
import type { Point } from "./ground.js";

/** The small map: the masts, the one that the player is attached to, and the one that holds its satchel. */
export class Metro {
  readonly #masts: (Point & { name: string; kind: string })[];
  readonly #metresAcross: number;

  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly game: Game,
  ) {
    this.#masts = game.masts.map((mast) => ({ ...mast, ...game.ground.pointOf(mast) }));
    this.#metresAcross = 2.3 * Math.max(2000, ...this.#masts.map(({ x, y }) => Math.hypot(x, y)));
  }

  pointAt({ offsetX, offsetY }: MouseEvent): Point {
    const metres = (pixels: number) => (pixels / this.canvas.clientWidth - 0.5) * this.#metresAcross;
    return { x: metres(offsetX), y: metres(offsetY) };
  }

  draw(): void {
    const pen = this.canvas.getContext("2d") as CanvasRenderingContext2D;
    const { me, trip } = this.game;
    const pixels = (metres: number) => (metres / this.#metresAcross + 0.5) * this.canvas.width;
    const circle = ({ x, y }: Point, radius: number, colour: string) => {
      Object.assign(pen, { fillStyle: colour, strokeStyle: colour, lineWidth: 3 });
      pen.beginPath();
      pen.arc(pixels(x), pixels(y), radius, 0, 2 * Math.PI);
    };
    pen.reset();
    for (const mast of this.#masts) {
      circle(mast, 6, mast.kind === "edge" ? "#59628f" : "#343b63");
      pen.fill();
      if (mast.name === trip?.entry) {
        circle(mast, 6, "#9db8ff");
        pen.fill();
        pen.beginPath();
        for (const { x, y } of [mast, me]) pen.lineTo(pixels(x), pixels(y));
        pen.stroke();
      }
      if (mast.name === trip?.node) {
        circle(mast, 14, "#ffc14d");
        pen.stroke();
      }
    }
    circle(me, 7, "#fff");
    pen.fill();
  }
}

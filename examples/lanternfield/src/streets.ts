// The view from above. The city is made up from each block's coordinates, so it needs no map service.

import { colours, type Lantern, type Neighbour } from "./game.js";
import { blockMetres, type Point, sightMetres } from "./ground.js";

type Pen = CanvasRenderingContext2D;

export interface Scene {
  me: Point;
  riding: boolean;
  lanterns: Lantern[];
  neighbours: Neighbour[];
}

/** A number from 0 to 1 that depends only on its arguments. */
function noise(x: number, y: number, salt: number): number {
  const n = Math.sin(x * 127.1 + y * 311.7 + salt * 74.7) * 43758.5453;
  return n - Math.floor(n);
}

function disc(pen: Pen, { x, y }: Point, radius: number, fill: string | CanvasGradient): void {
  pen.fillStyle = fill;
  pen.beginPath();
  pen.arc(x, y, radius, 0, 2 * Math.PI);
  pen.fill();
}

function slab(pen: Pen, x: number, y: number, width: number, height: number, radius: number, fill: string): void {
  pen.fillStyle = fill;
  pen.beginPath();
  pen.roundRect(x, y, width, height, radius);
  pen.fill();
}

function glow(pen: Pen, at: Point, radius: number, colour: string): void {
  const light = pen.createRadialGradient(at.x, at.y, 0, at.x, at.y, radius);
  light.addColorStop(0, `${colour}90`);
  light.addColorStop(0.35, `${colour}28`);
  light.addColorStop(1, `${colour}00`);
  disc(pen, at, radius, light);
}

function drawBlock(pen: Pen, east: number, south: number): void {
  const [x, y, side] = [east * blockMetres + 11, south * blockMetres + 11, blockMetres - 22];
  const roll = (salt: number) => noise(east, south, salt);
  const district = noise(Math.floor(east / 2), Math.floor(south / 2), 0);
  if (district < 0.05) {
    slab(pen, x, y, side, side, 26, "#0f2747");
  } else if (district < 0.17) {
    slab(pen, x, y, side, side, 12, "#0f2626");
    for (let i = 1; i < 9; i++)
      disc(pen, { x: x + 14 + roll(i) * 75, y: y + 14 + roll(-i) * 75 }, 6 + roll(9 + i) * 6, "#17403a");
  } else {
    const [left, top] = [side * (0.3 + 0.4 * roll(1)), side * (0.3 + 0.4 * roll(2))];
    const shade = (salt: number) => `hsl(${226 + 14 * roll(salt)} 34% ${14 + 7 * roll(-salt)}%)`;
    slab(pen, x, y, left - 2, top - 2, 3, shade(3));
    slab(pen, x, y + top + 2, left - 2, side - top - 2, 3, shade(4));
    slab(pen, x + left + 2, y, side - left - 2, side, 3, shade(5));
  }
}

export class Streets {
  /** Neighbours report a few times a second, and glide to where they said. */
  #shown = new Map<string, Point>();
  #pixelsPerMetre = 1;

  constructor(private readonly canvas: HTMLCanvasElement) {}

  pointAt({ clientX, clientY }: MouseEvent, me: Point): Point {
    const metres = 1 / this.#pixelsPerMetre;
    return { x: me.x + (clientX - innerWidth / 2) * metres, y: me.y + (clientY - innerHeight / 2) * metres };
  }

  draw({ me, riding, lanterns, neighbours }: Scene, now: number): void {
    const [width, height] = [innerWidth * devicePixelRatio, innerHeight * devicePixelRatio];
    Object.assign(this.canvas, { width, height });
    const pen = this.canvas.getContext("2d") as Pen;
    this.#pixelsPerMetre = Math.max(innerWidth, innerHeight) / (1.6 * sightMetres);
    const scale = this.#pixelsPerMetre * devicePixelRatio;
    pen.setTransform(scale, 0, 0, scale, width / 2 - me.x * scale, height / 2 - me.y * scale);

    const blockAt = (metres: number, pixels: number) => Math.floor((metres + pixels / 2 / scale) / blockMetres);
    for (let east = blockAt(me.x, -width); east <= blockAt(me.x, width); east++) {
      for (let south = blockAt(me.y, -height); south <= blockAt(me.y, height); south++) drawBlock(pen, east, south);
    }
    for (const lantern of lanterns) {
      glow(pen, lantern, 70 + 6 * Math.sin(now / 400 + lantern.spot), colours[lantern.colour]);
      slab(pen, lantern.x - 4, lantern.y - 12, 8, 24, 1, "#3a2c22");
      slab(pen, lantern.x - 8, lantern.y - 9, 16, 18, 7, colours[lantern.colour]);
    }

    Object.assign(pen, { font: "600 16px Inter, system-ui, sans-serif", textAlign: "center" });
    this.#shown = new Map(
      neighbours.map(({ player, x, y }) => {
        const was = this.#shown.get(player) ?? { x, y };
        return [player, { x: was.x + (x - was.x) / 8, y: was.y + (y - was.y) / 8 }];
      }),
    );
    for (const [player, at] of this.#shown) {
      disc(pen, at, 9, "#9db8ff");
      pen.fillText(player, at.x, at.y - 17);
    }
    glow(pen, me, 50, "#ffffff");
    if (riding) slab(pen, me.x - 24, me.y - 14, 48, 28, 9, "#e0563f");
    disc(pen, me, 10, "#fff");
  }
}

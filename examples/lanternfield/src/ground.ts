// The ground, in metres east and south of the metro's middle.

import type { Position } from "@tagalong/client";

export interface Point {
  x: number;
  y: number;
}

export const blockMetres = 125;
/** A square has a field of lanterns, and a presence group of the players on it. */
export const squareMetres = 16 * blockMetres;
export const sightMetres = 900;

export const distance = (a: Point, b: Point) => Math.hypot(a.x - b.x, a.y - b.y);

export const squareOf = ({ x, y }: Point) => `${Math.floor(x / squareMetres)},${Math.floor(y / squareMetres)}`;

export function cornerOf(square: string): Point {
  const [x = 0, y = 0] = square.split(",").map((n) => Number(n) * squareMetres);
  return { x, y };
}

export function squaresInSight({ x, y }: Point): Set<string> {
  const sides = [-sightMetres, sightMetres];
  return new Set(sides.flatMap((east) => sides.map((south) => squareOf({ x: x + east, y: y + south }))));
}

const metresPerDegree = 111_195;

export class Ground {
  readonly #middle: Position;
  readonly #metresPerLon: number;

  constructor(masts: Position[]) {
    const mean = (axis: keyof Position) => masts.reduce((sum, mast) => sum + mast[axis] / masts.length, 0);
    this.#middle = { lat: mean("lat"), lon: mean("lon") };
    this.#metresPerLon = metresPerDegree * Math.cos((this.#middle.lat * Math.PI) / 180);
  }

  pointOf({ lat, lon }: Position): Point {
    return { x: (lon - this.#middle.lon) * this.#metresPerLon, y: (this.#middle.lat - lat) * metresPerDegree };
  }

  positionOf({ x, y }: Point): Position {
    return { lat: this.#middle.lat - y / metresPerDegree, lon: this.#middle.lon + x / this.#metresPerLon };
  }
}

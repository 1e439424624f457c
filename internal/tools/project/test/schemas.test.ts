import { readFileSync } from "node:fs";
import { read } from "tagalong";
import { World } from "tagalong/test";
import { beforeEach, expect, test } from "vitest";
import * as z from "zod";
import schemas from "./schemas/main.js";

let world: World;
const group = () => world.group<typeof schemas>("schemas", "g");
const untyped = () => world.group("schemas", "g");

beforeEach(async () => {
  world = await World.load(`${import.meta.dirname}/schemas`);
});

async function fuelOf(run: () => Promise<unknown>): Promise<number> {
  const before = await world.fuel();
  await run().catch(() => {});
  return (await world.fuel()) - before;
}

test("a function's file can be imported, and changes no global", () => {
  expect(schemas.name).toBe("schemas");
  expect(Math.random()).not.toBe(Math.random());
});

test("the handler gets what the schema makes of the argument", async () => {
  expect(await group().call("spend", { item: "wick" })).toEqual({ count: -1 });
  const next: string = await group().call("day", "2030-01-31T00:00:00Z");
  expect(next).toBe("2030-02-01T00:00:00.000Z");
  expect(await group().call("link", { to: "https://example.com/a?b" })).toBe("https://example.com/a?b");
});

test.each([
  ["spend", { item: "wick", n: -5 }, /^bad argument: n: Too small/],
  ["spend", { item: "wick", n: 2n ** 60n }, /^bad argument: n: /],
  ["spend", null, /^bad argument: Invalid input: expected object/],
  ["spend", new TextEncoder().encode("{"), /^bad argument: /],
  ["stock", { stacks: [{ item: "a" }, { item: 7 }] }, /^bad argument: stacks\[1\]\.item: /],
  ["stock", { stacks: Array(100).fill({}) }, /^bad argument: ([^;]+; ){3}and 97 more$/],
  ["valibot", { at: [{ lat: "north" }] }, /^bad argument: at\[0\]\.lat: /],
  ["link", { to: "example.com" }, /^bad argument: to: Invalid URL/],
  ["async", "taken", /^bad argument: that name is taken/],
  ["throws", { item: "sold out" }, /^that is sold out$/],
])("%s refuses its bad argument %$, and logs nothing", async (method, argument, detail) => {
  await expect(untyped().call(method, argument)).rejects.toThrow(detail);
  expect([await group().dump(), world.log]).toEqual([{}, []]);
});

test("a check may be async, or crash", async () => {
  expect(await group().call("async", "free")).toBe("free");
  await expect(group().call("never", "")).rejects.toThrow("never comes");
  await expect(group().call("throws", { item: null })).rejects.toThrow("TypeError");
  expect(world.log.join("\n")).toContain("at inStock (main.ts:12)");
});

test("what is no schema, or no handler, is refused where it is declared", () => {
  // @ts-expect-error
  expect(() => read("any", { n: z.int() }, () => {})).toThrow("must be a Standard Schema");
  // @ts-expect-error
  expect(() => read("any", undefined, () => {})).toThrow("must be a Standard Schema");
  // @ts-expect-error
  expect(() => read("any", z.int())).toThrow("needs a handler");
});

// Unprepared, these take 540,000 and 8 million.
test("no call pays for the preparing of a schema", async () => {
  expect(await fuelOf(() => group().call("spend", { item: "wick", n: 2 }))).toBeLessThan(300_000);
  expect(await fuelOf(() => group().call("stock", { stacks: Array(4).fill({ item: "a" }) }))).toBeLessThan(1_000_000);
});

// The bundle has all of zod, some 30,000 lines. A node burns this fuel in a quarter of a millisecond.
test("a crash is cheap however long the bundle is, and names its line", async () => {
  expect(await fuelOf(() => group().call("crash"))).toBeLessThan(1_000_000);
  const source = readFileSync(`${import.meta.dirname}/schemas/main.ts`, "utf8").split("\n");
  expect(world.log[1]).toContain(`(main.ts:${source.findIndex((line) => line.includes("crash:")) + 1})`);
});

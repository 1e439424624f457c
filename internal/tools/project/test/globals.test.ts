import { World } from "tagalong/test";
import { expect, test } from "vitest";
import { cases } from "./globals/cases.js";

test.each(Object.entries(cases))("a script's %s is as Node's", async (name, run) => {
  const world = await World.load(`${import.meta.dirname}/globals`);
  expect(await world.group("globals", "g").call(name)).toEqual({ got: run() });
});

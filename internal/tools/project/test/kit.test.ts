import { execFile } from "node:child_process";
import { mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { promisify } from "node:util";
import { World } from "tagalong/test";
import { beforeEach, expect, onTestFinished, test } from "vitest";
import type { lobby, probe, wallet } from "./shop/main.js";
import type walletV2 from "./shop-v2/main.js";

const [shop, shopV2] = [`${import.meta.dirname}/shop`, `${import.meta.dirname}/shop-v2`];
const start = Date.UTC(2030, 0, 1);

let world: World;
const walletOf = (player: string) => world.group<typeof wallet>("wallet", player);
const probeOf = (of = world) => of.group<typeof probe>("probe", "a/b");

beforeEach(async () => {
  world = await World.load(shop);
  await walletOf("ann").call("grant", { n: 10 });
});

function scratch(): string {
  const dir = mkdtempSync(join(tmpdir(), "tagalong-kit-"));
  onTestFinished(() => rmSync(dir, { recursive: true }));
  return dir;
}

test("a test chooses the caller, and access is checked", async () => {
  expect(await probeOf().call("who")).toEqual({ kind: "admin", id: "", calls: 1, now: start, in: ["probe", "a/b"] });
  expect(await probeOf().as("ann").call("who")).toMatchObject({ kind: "player", id: "ann", calls: 1 });
  expect(await probeOf().as({ kind: "group", id: "x/y" }).call("who")).toMatchObject({ kind: "group", id: "x/y" });
  await expect(walletOf("ann").as("bob").call("invest")).rejects.toMatchObject({ code: "forbidden" });
  await expect(walletOf("ann").as("ann").call("grant", { n: 1 })).rejects.toMatchObject({ code: "forbidden" });
  await expect(world.group("wallet", "ann").call("steal")).rejects.toMatchObject({ code: "not_found" });
  await expect(world.group("bank", "ann").call("grant")).rejects.toMatchObject({ code: "not_found" });
});

test("a refusal undoes its writes and its messages", async () => {
  const refused = walletOf("ann").call("give", { to: "bob", n: 11 });
  await expect(refused).rejects.toMatchObject({ code: "function_error", message: "not enough coins" });
  expect([await walletOf("ann").dump(), await walletOf("bob").dump()]).toEqual([{ coins: 10 }, {}]);
});

test("calls read the config that a test sets", async () => {
  await world.setConfig("sale", { off: 20, wares: ["lamp 🏮"] });
  expect(await probeOf().call("config", "sale")).toEqual({ off: 20, wares: ["lamp 🏮"] });
  await world.setConfig("sale", undefined);
  expect(await probeOf().call("config", "sale")).toBe("none");
});

test("the sandbox's limits hold", async () => {
  await expect(probeOf().call("spin")).rejects.toThrow("ran out of fuel");
  await expect(probeOf().call("echo", "x".repeat(1 << 20))).rejects.toMatchObject({ code: "too_large" });
});

test("messages arrive at once, or when the test says, and come back from a deleted group", async () => {
  await walletOf("ann").call("give", { to: "bob", n: 3 });
  world.hold = true;
  await walletOf("ann").call("give", { to: "bob", n: 2 });
  expect(await walletOf("bob").dump()).toEqual({ coins: 3 });
  await walletOf("bob").delete();
  expect([await world.deliver(), await walletOf("ann").dump()]).toEqual([true, { coins: 5 }]);
  expect([await world.deliver(), await walletOf("ann").dump()]).toEqual([true, { coins: 7 }]);
  expect(await world.deliver()).toBe(false);
});

test("timers ring, and keys and groups end, each at its own time", async () => {
  await walletOf("ann").call("invest");
  await probeOf().call("echo", 1);
  await world.advance(999);
  expect(await walletOf("ann").dump()).toEqual({ coins: 10, boost: true, tries: 1 });
  await world.advance(1);
  expect(await walletOf("ann").dump()).toEqual({ coins: 10, tries: 1 });
  await world.advance(3_599_000);
  const matured = [start + 150_000, { kind: "timer", id: "maturity" }];
  expect([world.now, await walletOf("ann").dump()]).toEqual([start + 3_600_000, { coins: 12, matured }]);
  await expect(probeOf().call("who")).rejects.toThrow("was deleted");
  await expect(world.advance(-1)).rejects.toThrow(RangeError);
});

test("a handler plays an endpoint, and a failed request is tried again under its key", async () => {
  const seen: unknown[] = [];
  await world.endpoint("store", async (request) => {
    seen.push([request.method, request.url, request.headers.get("Idempotency-Key"), await request.json()]);
    return seen.length === 1 ? new Response(null, { status: 503 }) : new Response("x".repeat(200_000));
  });
  await walletOf("ann").call("buy", { receipt: "r1" });
  expect(await world.failed()).toBe(1);
  await world.advance(1000);
  expect(seen).toEqual([["POST", "https://store.test/verify?v=2", expect.any(String), { receipt: "r1" }], seen[0]]);
  expect(await walletOf("ann").dump()).toEqual({
    coins: 10,
    "receipt/r1": { status: 200, length: 128 << 10, truncated: true },
  });
  expect(await world.failed()).toBe(0);
});

test("a request that keeps failing is given up at its deadline", async () => {
  await world.endpoint("store", () => new Response(null, { status: 500 }));
  await walletOf("ann").call("buy", { receipt: "r1" });
  await world.advance(59_999);
  expect(await world.failed()).toBe(1);
  await world.advance(1);
  expect(await walletOf("ann").dump()).toMatchObject({
    "receipt/r1": { status: 0, error: "the endpoint answered 500" },
  });
  expect(await world.failed()).toBe(0);
});

test("a handler's mistake fails the test, and the world goes on", async () => {
  await world.endpoint("store", async () => Response.json(await walletOf("ann").dump()));
  await expect(walletOf("ann").call("buy", { receipt: "r1" })).rejects.toThrow("can't use its world");
  await world.endpoint("store", async () => Response.json(await probeOf(await World.load(shop)).call("roll")));
  expect(await world.failed()).toBe(0);
});

test("a deploy's migrations run on what earlier code has left", async () => {
  await world.deploy(shopV2);
  const ann = world.group<typeof walletV2>("wallet", "ann");
  expect(await ann.dump()).toEqual({ coins: 10 });
  expect([await ann.call("cents"), await ann.dump()]).toEqual([1000, { cents: 1000, audited: true }]);
  await expect(world.deploy(shop)).rejects.toThrow("must begin with");
});

test("a migration can be tested without the earlier code", async () => {
  world = await World.load(shopV2);
  const of = (player: string) => world.group<typeof walletV2>("wallet", player);
  await of("ann").seed({ coins: 2 }, { before: "cents" });
  await of("bob").seed({ cents: 5, coins: 9 }, { before: "no-debts" });
  await of("cat").seed({ coins: -1 }, { before: "cents" });
  await of("dan").seed({ coins: 7 });
  expect(await Promise.all(["ann", "bob", "dan"].map((player) => of(player).call("cents")))).toEqual([200, 5, 0]);
  await expect(of("cat").call("cents")).rejects.toThrow('the migration "no-debts" failed: in debt');
  await expect(of("eve").seed({}, { before: "euros" })).rejects.toThrow('no migration "euros"');
  await expect(of("ann").seed({})).rejects.toThrow("only a new one");
});

test("a complete feed that is full refuses writes", async () => {
  const drain = await world.fillFeed("wallet");
  await expect(walletOf("ann").call("grant", { n: 1 })).rejects.toMatchObject({ code: "overloaded" });
  await drain();
  await walletOf("ann").call("grant", { n: 1 });
  expect(await world.changes("wallet")).toHaveLength(2);
});

test("values, logs and the feed are exact", async () => {
  const value = { id: 2n ** 63n, far: 1e21, text: "é\n\u2028😀" };
  expect([await probeOf().call("echo", value), await probeOf().dump()]).toEqual([value, { last: value }]);
  expect(world.log).toEqual([expect.stringContaining('probe/a/b echo: got {"id":9223372036854775808')]);
  expect(await world.changes("probe")).toEqual([]);
  const caller = { kind: "admin", id: "" };
  expect(await world.changes("wallet")).toEqual([
    {
      group: "ann",
      version: 1,
      time: start,
      method: "grant",
      caller,
      functionVersion: 1,
      set: { coins: 10 },
      deleted: [],
    },
  ]);
});

test("seeded integers are counters", async () => {
  await probeOf().seed({ "points/a": 1, "points/b": 12345678, "points/c": 7 });
  expect(Object.fromEntries(await probeOf().call("top"))).toEqual({ "points/b": 12345678, "points/c": 7 });
});

test("worlds share nothing, and roll the same dice", async () => {
  const rolls = async () => {
    const other = await World.load(shop);
    return [
      await probeOf(other).call("roll"),
      await probeOf(other).call("roll"),
      await other.group("wallet", "ann").dump(),
    ];
  };
  const [first, second] = await Promise.all([rolls(), rolls()]);
  expect(first).toEqual([second[0], second[1], {}]);
  expect(first[0]).not.toBe(first[1]);
});

test("a deploy takes a name, sees an edit, and says why a build failed", async () => {
  const dir = scratch();
  symlinkSync(resolve("node_modules"), join(dir, "node_modules"));
  const deploy = (result: string) => {
    const methods = `{ get: read("any", () => ${result}) }`;
    writeFileSync(
      join(dir, "main.ts"),
      `import { define, read } from "tagalong"\ndefine("f", { consistency: "strict", methods: ${methods} })`,
    );
    return world.deploy(dir, { name: "other" });
  };
  for (const result of ["1", "new TextDecoder().decode(new Uint8Array([50])) * 1"]) {
    await deploy(result);
    expect(await world.group("other", "g").call("get")).toBe(result === "1" ? 1 : 2);
  }
  await expect(deploy("=")).rejects.toThrow("main.ts:2");
  await expect(World.load(join(dir, "absent"))).rejects.toThrow("no such file");
});

test("a new project passes its own checks and tests", async () => {
  const [dir, command] = [join(scratch(), 'raid "boss"'), process.env.TAGALONG as string];
  const run = (program: string, args: string[], env = process.env) =>
    promisify(execFile)(program, args, { cwd: dir, env });
  await promisify(execFile)(command, ["init", "--typescript", dir]);
  await run("npm", ["install", "--no-audit", "--no-fund"]);
  await run("npm", ["run", "check"]);
  expect((await run("npm", ["test"], { ...process.env, NO_COLOR: "1" })).stdout).toContain("3 passed");
  const lacking = run("npm", ["test"], { ...process.env, TAGALONG: join(dir, "absent") });
  await expect(lacking).rejects.toThrow("needs the command tagalong");
});

test("a player joins by a watch, and leaves once it has been stopped for the grace", async () => {
  const room = world.group<typeof lobby>("lobby", "ann");
  await expect(room.attend("bob")).rejects.toMatchObject({ code: "forbidden" });
  await expect(walletOf("ann").attend("ann")).rejects.toThrow("declares no attendance");
  const stop = await room.attend("ann");
  await world.advance(60_000);
  await stop();
  await world.advance(4999);
  expect(await room.call("present")).toEqual(["ann"]);
  await world.advance(1);
  expect(await room.call("present")).toEqual([]);
});

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { useCluster } from "../../../internal/tools/webtest/cluster.js";
import { usePostgres } from "../../../internal/tools/webtest/postgres.js";

const root = fileURLToPath(new URL("..", import.meta.url));
const cluster = useCluster();
usePostgres();

const call = (player: string, method: string, argument?: unknown) =>
  cluster.admin("POST", `call/inventory/${encodeURIComponent(player)}/${method}`, argument);

function stream(): () => Promise<unknown> {
  const child = spawn(process.execPath, [`${root}warehouse/stream.js`], { stdio: "inherit" });
  const ended = once(child, "exit");
  const kill = async () => {
    child.kill("SIGKILL");
    await ended;
  };
  onTestFinished(kill);
  return kill;
}

const takesAll = `call.delete("i/" + item); call.add("i/ash", 1);`;

/** Deploys an inventory with some body for its spend, and gives its version. */
async function deploy(spend: string, declares = "", ...flags: string[]): Promise<string> {
  const folder = join(cluster.dir, "inventory");
  mkdirSync(folder, { recursive: true });
  writeFileSync(
    join(folder, "main.ts"),
    `import { define, migration, write } from "tagalong";
     const spend = write("own", (call, { item }) => { ${spend} return {}; });
     const grant = write("none", (call, { item, n }) => ({ count: call.add("i/" + item, n) }));
     define("inventory", { consistency: "strict", feed: { complete: ["warehouse"] }, ${declares} methods: { spend, grant } });`,
  );
  return /version (\d+)/.exec(await cluster.run("deploy", folder, ...flags))?.[1] ?? "";
}

const putBack = (version: string) => promisify(execFile)(process.execPath, [`${root}warehouse/put-back.js`, version]);

test("the warehouse finds who owns an item, and puts back whom a bad deploy touched", async () => {
  Object.assign(process.env, { TAGALONG_URL: cluster.url, TAGALONG_TOKEN: cluster.token });
  const db = new pg.Client();
  await db.connect();
  onTestFinished(() => db.end());
  const owners = async (item: string) => {
    const { rows } = await db.query("select * from owners($1)", [Buffer.from(item)]);
    return Object.fromEntries(rows.map((row) => [row.player.toString(), Number(row.count)]));
  };

  const ann = "Ann'); -- 🏮";
  const odd = `\0\\${Array.from({ length: 200 }, () => crypto.randomUUID())}`;
  await call(ann, "grant", { item: "jade", n: 5 }); // before there is a feed
  // Flo's jade is too far into a large satchel to be in the first part of its copy.
  for (let i = 0; i < 50; i++) await call("flo", "grant", { item: `bag${i}${odd}`, n: 1 });
  await call("flo", "grant", { item: "jade", n: 5 });
  await cluster.run("deploy", `${root}functions/inventory`);
  const kill = stream();
  await call(ann, "grant", { item: odd, n: 1 });
  for (const player of ["bob", "cy", "di", "ed"]) await call(player, "grant", { item: "jade", n: 3 });
  for (const item of ["shield", "sword"]) await call("gus", "grant", { item, n: 1 });
  await cluster.run("delete", "inventory/ed");
  await expect.poll(() => owners("jade")).toEqual({ [ann]: 5, bob: 3, cy: 3, di: 3, flo: 5 });
  expect(await owners(odd)).toEqual({ [ann]: 1 });
  await expect.poll(() => owners("sword")).toEqual({ gus: 1 });

  const feed = () => cluster.admin("GET", "functions/inventory/feed");
  await expect.poll(feed).toMatchObject({ readers: [{ name: "warehouse", behind_bytes: 0 }] });

  await kill();
  // As if the feed had dropped Gus's sword before it was read.
  for (const table of ["changes", "writes"])
    await db.query(`delete from ${table} where player = 'gus' and version = 2`);
  // As if Flo's copy had not come as far as her jade when the bad version took it.
  await db.query("update changes set partial = true where player = 'flo' and method = '$copy' and not reset");
  await db.query("delete from writes where player = 'flo' and key = 'i/jade'");
  const bad = await deploy(takesAll);
  for (const player of [ann, "bob", "cy", "flo", "gus"]) await call(player, "spend", { item: "jade", n: 1 });
  // Hal and Ida get goods that they have paid for, and Jo a crown from support.
  for (const player of ["hal", "ida"]) await call(player, "grant", { item: "lantern", n: 5 });
  for (const player of ["ida", "jo"]) await call(player, "spend", { item: "lantern", n: 1 });
  const jo = JSON.parse(await cluster.run("dump", "inventory/jo"));
  await cluster.admin("PUT", `groups/inventory/jo/contents?if_version=${jo.version}`, {
    keys: [...jo.keys, { key: "i/crown", count: 1 }],
  });
  for (const player of ["jo", ".."]) await cluster.run("call", `inventory/${player}`, "spend", '{"item":"jade"}');
  await cluster.run("rollback", "inventory");
  await call("e\0ve", "grant", { item: "opal", n: 1 });
  await call("bob", "grant", { item: "rose", n: 2 });
  await call("cy", "grant", { item: "jade", n: 1 });
  stream();
  await expect.poll(() => owners("jade")).toEqual({ cy: 1, di: 3 });
  await expect.poll(() => owners("rose")).toEqual({ bob: 2 });
  await expect.poll(() => owners("ash")).toEqual({ "..": 1, [ann]: 1, bob: 1, cy: 1, flo: 1, gus: 1, ida: 1, jo: 2 });
  await expect.poll(() => owners("lantern")).toEqual({ hal: 5 });

  const { stdout } = await putBack(bad);
  expect(stdout.split("\n")).toEqual([
    `".." is put back`,
    `"${ann}" is put back`,
    `"bob" is put back`,
    `"cy" has changed since`,
    `"flo" has keys that the warehouse has missed`,
    `"gus" has keys that the warehouse has missed`,
    `"hal" has only grants or trades, which stay`,
    `"ida" is put back, but for grants or trades, which stay`,
    `"jo" is put back`,
    "",
  ]);
  for (const player of ["hal", "ida"]) expect(await call(player, "list")).toEqual({ items: { lantern: 5 } });
  expect(await call("jo", "list")).toEqual({ items: { crown: 1 } });
  const named = async () => (await db.query("select name_of(player) from owners('opal')")).rows;
  await expect.poll(named).toEqual([{ name_of: "e\\000ve" }]);
  expect(await call("gus", "list")).toEqual({ items: { ash: 1, shield: 1, sword: 1 } });
  expect(await call(ann, "list")).toEqual({ items: { jade: 5, [odd]: 1 } });
  expect(await call("bob", "list")).toEqual({ items: { jade: 3, rose: 2 } });
  await expect.poll(() => owners("jade")).toEqual({ [ann]: 5, bob: 3, cy: 1, di: 3 });
});

test("putting back a staged release spares the other players, and a migration that it happened to run", async () => {
  Object.assign(process.env, { TAGALONG_URL: cluster.url, TAGALONG_TOKEN: cluster.token });
  const db = new pg.Client();
  await db.connect();
  onTestFinished(() => db.end());
  const keysOf = async (player: string) => JSON.parse(await cluster.run("dump", `inventory/${player}`)).keys;

  const takesOne = `call.add("i/" + item, -1);`;
  const step = `migrations: [migration("gift", (call) => { call.add("i/gem", 1); })],`;
  await deploy(takesOne);
  stream();
  const players = Array.from({ length: 40 }, (_, i) => `p${i}`);
  for (const player of players) await call(player, "grant", { item: "pearl", n: 5 });
  await deploy(takesOne, step); // which runs on each satchel at its next call
  const bad = await deploy(takesAll, step, "--share", "40%");
  for (const player of players.slice(0, 20)) await call(player, "spend", { item: "pearl" });
  await deploy(takesAll, step, "--share", "60%");
  for (const player of players.slice(20)) await call(player, "spend", { item: "pearl" });
  await expect(putBack(bad)).rejects.toThrow("roll it back first");
  await cluster.run("rollback", "inventory");

  const spends = "select from changes where method = 'spend' and function_version >= $1";
  await expect.poll(async () => (await db.query(spends, [bad])).rowCount).toBe(players.length);
  const spoilt = (await Promise.all(players.map(keysOf))).map((keys) => keys[0].key === "i/ash");
  expect(new Set(spoilt).size).toBe(2);
  await putBack(bad);
  for (const [i, player] of players.entries())
    expect(await keysOf(player)).toEqual([
      { key: "i/gem", count: 1 },
      { key: "i/pearl", count: spoilt[i] ? 5 : 4 },
    ]);
});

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

/** Deploys a version whose spend takes all of an item, and leaves a stray key. */
async function deployBadly(): Promise<string> {
  const folder = join(cluster.dir, "inventory");
  mkdirSync(folder);
  writeFileSync(
    join(folder, "main.ts"),
    `import { define, write } from "tagalong";
     const spend = write("own", (call, { item }) => { call.delete("i/" + item); call.add("i/ash", 1); return {}; });
     define("inventory", { consistency: "strict", feed: true, methods: { spend } });`,
  );
  return /version (\d+)/.exec(await cluster.run("deploy", folder))?.[1] ?? "";
}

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
  // Flo's jade is too far into a large satchel to be copied before the bad version takes it.
  for (let i = 0; i < 50; i++) await call("flo", "grant", { item: `bag${i}${odd}`, n: 1 });
  await call("flo", "grant", { item: "jade", n: 5 });
  await cluster.run("deploy", `${root}functions/inventory`);
  const kill = stream();
  await call(ann, "grant", { item: odd, n: 1 });
  for (const player of ["bob", "cy", "di", "ed"]) await call(player, "grant", { item: "jade", n: 3 });
  for (const item of ["shield", "sword"]) await call("gus", "grant", { item, n: 1 });
  await cluster.run("delete", "inventory/ed");
  await expect.poll(() => owners("jade")).toEqual({ [ann]: 5, bob: 3, cy: 3, di: 3 });
  expect(await owners(odd)).toEqual({ [ann]: 1 });
  await expect.poll(() => owners("sword")).toEqual({ gus: 1 });

  await kill();
  // As if the feed had dropped Gus's sword before it was read.
  for (const table of ["changes", "writes"])
    await db.query(`delete from ${table} where player = 'gus' and version = 2`);
  const bad = await deployBadly();
  for (const player of [ann, "bob", "cy", "flo", "gus"]) await call(player, "spend", { item: "jade", n: 1 });
  await cluster.run("rollback", "inventory");
  await call("bob", "grant", { item: "rose", n: 2 });
  await call("cy", "grant", { item: "jade", n: 1 });
  stream();
  await expect.poll(() => owners("jade")).toEqual({ cy: 1, di: 3 });
  await expect.poll(() => owners("rose")).toEqual({ bob: 2 });
  await expect.poll(() => owners("ash")).toEqual({ [ann]: 1, bob: 1, cy: 1, flo: 1, gus: 1 });

  const { stdout } = await promisify(execFile)(process.execPath, [`${root}warehouse/put-back.js`, bad]);
  expect(stdout.split("\n")).toEqual([
    `"${ann}" is put back`,
    `"bob" is put back`,
    `"cy" has changed since`,
    `"flo" has keys that the warehouse has missed`,
    `"gus" has keys that the warehouse has missed`,
    "",
  ]);
  expect(await call("gus", "list")).toEqual({ items: { ash: 1, shield: 1, sword: 1 } });
  expect(await call(ann, "list")).toEqual({ items: { jade: 5, [odd]: 1 } });
  expect(await call("bob", "list")).toEqual({ items: { jade: 3, rose: 2 } });
  await expect.poll(() => owners("jade")).toEqual({ [ann]: 5, bob: 3, cy: 1, di: 3 });
});

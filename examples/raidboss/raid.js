// Plays a raid on a local cluster, each player with a client and sockets of its own, and checks the books.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Client } from "@tagalong/client";

/** @import { Group, Position, Reply } from "@tagalong/client" */

const { values: flags } = parseArgs({
  options: {
    dir: { type: "string", default: ".tagalong" },
    players: { type: "string", default: "500" },
    seconds: { type: "string", default: "10" },
  },
});
const [crowd, swingEveryMs, meanDamage] = [Number(flags.players), 250, 50];
const health = Math.ceil((crowd * meanDamage * Number(flags.seconds) * 1000) / swingEveryMs);
assert(Number.isInteger(crowd) && crowd > 0 && health > 0, "--players and --seconds take positive numbers");

/** @type {{token: string, nodes: {url: string}[]}} */
const cluster = JSON.parse(readFileSync(`${flags.dir}/cluster.json`, "utf8"));
const urls = cluster.nodes.map((node) => node.url);
const name = `raid-${Date.now().toString(36)}`;
const patient = { timeoutMs: 60_000 };

/** @param {string} path @param {unknown} [body] */
async function admin(path, body) {
  const headers = { Authorization: `Bearer ${cluster.token}` };
  const response = await fetch(`${urls[0]}/v1/${path}`, {
    method: body ? "POST" : "GET",
    headers,
    body: JSON.stringify(body),
  });
  assert(response.ok, await response.clone().text());
  return response.json();
}

/**
 * Watches a method until its result is as wanted.
 * @template T @param {Group} group @param {string} method @param {(value: T) => unknown} wanted
 */
async function until(group, method, wanted) {
  const watch = /** @type {AsyncIterable<Reply<T>>} */ (group.watch(method));
  for await (const { value } of watch) if (wanted(value)) return value;
  throw new Error("the watch ended");
}

/** @param {string} player @param {Position} position */
async function gather(player, position) {
  const token = async () => (await admin("tokens", { player })).token;
  const client = await Client.connect({ urls, token, position });
  await client.group("boss", name).call("look", {}, patient);
  return { player, client };
}

/** Swings at a steady pace until the boss is dead, with an eye on its health. @param {{player: string, client: Client}} raider */
async function fight({ player, client }) {
  const boss = client.group("boss", name);
  const fallen = until(boss, "look", (/** @type {{slayer?: string}} */ { slayer }) => slayer);
  const blows = [];
  for (let due = performance.now() + Math.random() * swingEveryMs; blows.at(-1)?.health !== 0; due += swingEveryMs) {
    await setTimeout(due - performance.now());
    /** @type {Reply<{damage: number, health: number}>} */
    const { value } = await boss.call("hit", {}, patient);
    blows.push({ player, ...value, ms: performance.now() - due });
  }
  const { slayer } = await fallen;
  const coin = `coin of ${name}`;
  const damage = blows.reduce((sum, blow) => sum + blow.damage, 0);
  const { items } = await until(
    client.group("inventory", player),
    "list",
    (/** @type {{items: Record<string, number>}} */ { items }) => !damage || items[coin],
  );
  assert.equal(items[coin] ?? 0, damage, `${player} was not paid for its damage`);
  client.close();
  return { blows, slayer };
}

// The crowd stands within a kilometre of one mast.
const { lat, lon } = (await admin("members")).members.find(
  (/** @type {{kind: string}} */ node) => node.kind === "edge",
);
const nearby = () => ({ lat: lat + (Math.random() - 0.5) / 80, lon: lon + (Math.random() - 0.5) / 50 });
await admin(`call/boss/${name}/summon`, { health });
const raiders = await Promise.all(Array.from({ length: crowd }, (_, i) => gather(`raider-${i}`, nearby())));
console.log(`${crowd} players have gathered around boss/${name}`);
const fights = await Promise.all(raiders.map(fight));

// The blows that did damage must line up, from full health to none, without a gap or an overlap.
const blows = fights.flatMap((fight) => fight.blows);
const landed = blows.filter((blow) => blow.damage > 0).sort((a, b) => b.health - a.health);
for (const [i, blow] of landed.entries()) assert.equal(blow.health + blow.damage, landed[i - 1]?.health ?? health);
assert.equal(landed.at(-1)?.health, 0);
for (const { slayer } of fights) assert.equal(slayer, landed.at(-1)?.player);

const times = blows.map((blow) => blow.ms).sort((a, b) => a - b);
const ms = (/** @type {number} */ share) => times[Math.floor(share * (times.length - 1))]?.toFixed(1);
console.log(`${landed.length} blows each counted once, all saw ${fights[0]?.slayer} slay it, and all were paid`);
console.log(`a blow took ${ms(0.5)} ms at the median, ${ms(0.99)} ms at p99 and ${ms(1)} ms at most`);

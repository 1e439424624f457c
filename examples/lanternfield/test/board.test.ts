import { fileURLToPath } from "node:url";
import { Client } from "@tagalong/client";
import { expect, test } from "vitest";
import { useCluster } from "../../../internal/tools/webtest/cluster.js";
import { aroundMe, type Score, shardOf, shards } from "../src/board.js";

const players = Number(process.env.BOARD_PLAYERS ?? 100_000);
const cluster = useCluster(process.env.BOARD_CITY ?? "near-4");

const id = Buffer.alloc(18);

/** IDs as long as UUIDs. Most players have few points, so there are long runs of equals. */
function scoreOf(i: number): Score {
  const mixed = Math.imul(i + 1, 0x9e3779b1) >>> 0;
  id.writeUInt32BE(mixed);
  const player = i < 4 ? ["🏮", "\uff5e", "Zoë", "ann"][i] : id.toString("hex");
  return { player: player ?? "", points: i < 4 ? 2e6 : Math.floor(1e6 / (1 + (mixed % 999_983) / 10)) };
}

async function cpuSeconds(): Promise<number> {
  let sum = 0;
  for (const { url } of cluster.nodes) {
    const response = await fetch(`${url}/metrics`, { headers: { Authorization: `Bearer ${cluster.token}` } });
    sum += Number((await response.text()).match(/method_cpu_seconds_total\S*"around"\S* (\S+)/)?.[1] ?? 0);
  }
  return sum;
}

test("every rank in the city is exact, after a node's death too", { timeout: 900_000 }, async () => {
  await cluster.run("deploy", fileURLToPath(new URL("../functions/board", import.meta.url)), "--all");
  const add = (season: string, shard: number, gains: Score[]) =>
    cluster.admin("POST", `call/board/${encodeURIComponent(`${season}/${shard}`)}/add`, gains);
  const everyone = Array.from({ length: players }, (_, i) => scoreOf(i));
  const shares = Array.from({ length: shards }, (): Score[] => []);
  for (const score of everyone) shares[shardOf(score.player)]?.push(score);
  const began = performance.now();
  const load = async (first: number) => {
    for (const [shard, share] of shares.entries()) {
      while (shard % 4 === first && share.length > 0) await add("2027-01", shard, share.splice(0, 10_000));
    }
  };
  await Promise.all([0, 1, 2, 3].map(load));
  await add("2027-02", shardOf("ann"), [{ player: "ann", points: 1 }]);
  console.log(`${players} players loaded in ${Math.round(performance.now() - began)} ms`);

  const bytes = ({ player }: Score) => (player.length === 36 ? player : Buffer.from(player).toString("latin1"));
  everyone.sort((a, b) => b.points - a.points || (bytes(a) < bytes(b) ? -1 : 1));
  const urls = cluster.nodes.filter(({ kind }) => kind === "regional").map(({ url }) => url);
  const client = await Client.connect({ urls, token: cluster.token });
  const look = async (place: number) => {
    const [first, asked] = [Math.max(place - 5, 0), performance.now()];
    const got = await aroundMe(client, "2027-01", everyone[place]?.player ?? "", { timeoutMs: 60_000 });
    const ms = performance.now() - asked;
    expect(got).toEqual(everyone.slice(first, place + 6).map((score, i) => ({ rank: first + i + 1, ...score })));
    return ms;
  };
  const lookEverywhere = async (when: string) => {
    const times: number[] = [];
    for (const place of [0, 1, 2, 3, 7, players - 3, players - 1]) times.push(await look(place));
    for (let i = 1; i < 94; i++) times.push(await look(Math.floor((players * i) / 94)));
    const [first, sorted] = [times.slice(0, 4).map(Math.round), times.sort((a, b) => a - b).map(Math.round)];
    console.log(`${when}, in ms: the first looks ${first}, the median ${sorted[50]}, the 90th of 100 ${sorted[89]}`);
  };
  await lookEverywhere("at first");
  const before = await cpuSeconds();
  await lookEverywhere("again");
  console.log(`a shard's run takes ${Math.round((1e6 * ((await cpuSeconds()) - before)) / (100 * shards))} µs`);
  const top = async () => (await client.group("podium", "2027-01").call("top")).value;
  await expect.poll(top).toEqual(everyone.slice(0, 100));
  expect(await aroundMe(client, "2027-02", "bob")).toEqual([
    { rank: 1, player: "ann", points: 1 },
    { rank: 2, player: "bob", points: 0 },
  ]);

  await cluster.run("fault", "kill", await cluster.ownerOf("board/2027-01%2F0"));
  await lookEverywhere("after a kill");
  await client.close();
});

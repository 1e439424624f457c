// A player's place in the city, summed over the shards of functions/board.

import type { CallOptions, Client } from "@tagalong/client";

export interface Score {
  player: string;
  points: number;
}

export interface Standing extends Score {
  rank: number;
}

interface Surroundings {
  points: number;
  ahead: number;
  near: Score[];
}

export const shards = 32;
const neighbours = 5;

export const seasonAt = (time: Date) => time.toISOString().slice(0, 7);

const utf8 = (text: string) => new TextEncoder().encode(text);

/** FNV-1a, as in season/season.go. */
export const shardOf = (player: string) =>
  (utf8(player).reduce((hash, byte) => Math.imul(hash ^ byte, 0x01000193), 0x811c9dc5) >>> 0) % shards;

/** As a group orders them: equal points go by the bytes of the names. */
function inOrder(a: Score, b: Score): number {
  const bytes = ({ player }: Score) => String.fromCharCode(...utf8(player));
  return b.points - a.points || (bytes(a) < bytes(b) ? -1 : 1);
}

/** Gives a player and those next to it, with their ranks. One who has yet to score has no points. */
export async function aroundMe(
  client: Client,
  season: string,
  player: string,
  options?: CallOptions,
): Promise<Standing[]> {
  const ask = async (shard: number, points?: number) => {
    const group = client.group("board", `${season}/${shard}`);
    const { value } = await group.call<Surroundings>("around", { player, points }, options);
    group.forget(); // it is the whole city's, and needn't follow this player
    return value;
  };
  const home = shardOf(player);
  const own = await ask(home);
  const all = await Promise.all(Array.from({ length: shards }, (_, i) => (i === home ? own : ask(i, own.points))));

  const me = { player, points: own.points };
  const near = [me, ...all.flatMap((shard) => shard.near).filter((other) => other.player !== player)].sort(inOrder);
  const [rank, mine] = [all.reduce((sum, shard) => sum + shard.ahead, 1), near.indexOf(me)];
  return near
    .map((score, i) => ({ rank: rank + i - mine, ...score }))
    .slice(Math.max(mine - neighbours, 0), mine + neighbours + 1);
}

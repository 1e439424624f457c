// All that the game asks of Tagalong. The other files only draw it and steer.

import { Client, type Group, type Position, type Reply, TagalongError, type WatchOptions } from "@tagalong/client";
import type { Login, Mast } from "../login.js";
import { aroundMe, type Score, type Standing, seasonAt } from "./board.js";
import { blockMetres, cornerOf, distance, Ground, type Point, squareOf, squaresInSight } from "./ground.js";

export const colours = { amber: "#ffc14d", jade: "#5eeaa8", rose: "#ff7a9c" };
export type Colour = keyof typeof colours;
const teams = ["moths", "fireflies"];

export interface Lantern extends Point {
  square: string;
  spot: number;
  colour: Colour;
}

export interface Neighbour extends Point {
  player: string;
}

export interface Trade {
  state: "offered" | "accepted" | "done" | "cancelled" | "refused";
  from: string;
  to: string;
  give: string;
  give_n: number;
  want: string;
  want_n: number;
}

export interface Line {
  from: string;
  text: string;
}

interface Square {
  lanterns: Lantern[];
  neighbours: Neighbour[];
  leave: () => void;
}

const reachMetres = 20;
const reportEveryMs = 250;
const offlineAfterMs = 2000;
/** A look at the city's board is 32 calls, so it is taken seldom, unless the player has just scored. */
const rankEveryMs = 60_000;
/** Presence expires, so even a player who stands still must say so. */
const remindEveryMs = 60_000;

/** Their details are for a developer. A token, too, is missing only while its login service is out of reach. */
const unreachable = ["unavailable", "timeout", "no_quorum", "unauthenticated"];

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

export class Game {
  readonly me: Point = { x: 1030 + 65 * Math.random(), y: 1000 };
  readonly ground: Ground;
  readonly scores = new Map(teams.map((team) => [team, 0]));
  readonly trades = new Map<string, Trade>();
  chat: Line[] = [];
  /** Those of the team who are playing now. */
  online: string[] = [];
  satchel: Record<string, number> = {};
  /** This season's best, and the players next to this one. */
  city: { best?: Score | undefined; around: Standing[] } = { around: [] };
  /** Where the satchel last answered from, and how long that took. */
  trip: { entry: string; node: string; ms: number } | undefined;
  /** The satchel's last call got no answer. */
  offline = false;
  onNews: (text: string) => void = () => {};

  readonly #squares = new Map<string, Square>();
  readonly #reaching = new Set<string>();
  readonly #knownTrades = new Set<string>();
  readonly #offered = new Set<string>();
  #rankAt = 0;
  #reported: (Point & { at: number }) | undefined;

  static async join(player: string, team: string): Promise<Game> {
    const logIn = async (): Promise<Login> => {
      const response = await fetch(`/login?${new URLSearchParams({ player })}`, { method: "POST" });
      if (!response.ok) throw new Error(await response.text());
      return response.json();
    };
    const { masts } = await logIn();
    const urls = masts.map((mast) => mast.url);
    const client = await Client.connect({ urls, token: async () => (await logIn()).token });
    const game = new Game(client, player, team, masts);
    // A group is born at the entry of its first call.
    await client.moveTo(game.ground.positionOf(game.me));
    return game;
  }

  private constructor(
    private readonly client: Client,
    readonly player: string,
    readonly team: string,
    readonly masts: Mast[],
  ) {
    this.ground = new Ground(masts);
  }

  get lanterns(): Lantern[] {
    return [...this.#squares.values()].flatMap((square) => square.lanterns);
  }

  get neighbours(): Neighbour[] {
    const all = [...this.#squares.values()].flatMap((square) => square.neighbours);
    return [...new Map(all.map((other) => [other.player, other])).values()].filter((n) => n.player !== this.player);
  }

  start(): void {
    const satchel = this.client.group("inventory", this.player);
    this.#watch<{ items: Record<string, number> }>(satchel, "list", ({ items }) => {
      this.satchel = items;
    });
    for (const team of teams) {
      this.#watch<{ total: number }>(this.client.group("score", team), "get", ({ total }) =>
        this.scores.set(team, total),
      );
    }
    this.#watch<{ trade: string }[]>(this.client.group("mailbox", this.player), "list", (offers) => {
      for (const { trade } of offers) this.#followTrade(trade).catch(this.#complain);
    });
    const hear = ({ lines }: { lines: Line[] }) => {
      this.chat = [...this.chat, ...lines].slice(-50);
    };
    this.#watch(this.client.group("chat", this.team), "since", hear, { cursor: "n" });
    // This watch is also what has the player counted among them.
    this.#watch<{ player: string }[]>(this.client.group("chat", this.team), "online", (mates) => {
      this.online = mates.map(({ player }) => player);
    });
    const season = seasonAt(new Date());
    this.#watch<Score[]>(this.client.group("podium", season), "top", ([best]) => {
      this.city.best = best;
    });
    this.#every(1000, async () => {
      if (Date.now() < this.#rankAt) return;
      this.#rankAt = Date.now() + rankEveryMs;
      this.city.around = await aroundMe(this.client, season, this.player);
    });
    this.#every(reportEveryMs, () => this.client.moveTo(this.ground.positionOf(this.me)));
    this.#every(reportEveryMs, () => this.#report());
    // Only to show where the satchel is, and how near.
    this.#every(1000, async () => {
      const began = performance.now();
      const reply = await satchel.call("list", {}, { timeoutMs: offlineAfterMs }).catch(() => undefined);
      this.trip = reply && { entry: reply.entry, node: reply.node, ms: performance.now() - began };
      this.offline = !reply;
    });
  }

  /** Watches the squares that have come into sight, and lets the others go. */
  lookAround(): void {
    const inSight = squaresInSight(this.me);
    for (const [name, square] of this.#squares) {
      if (inSight.has(name)) continue;
      square.leave();
      this.#squares.delete(name);
    }
    for (const name of inSight) if (!this.#squares.has(name)) this.#squares.set(name, this.#enter(name));
  }

  pickUp(): void {
    for (const { square, spot } of this.lanterns.filter((lantern) => distance(lantern, this.me) < reachMetres)) {
      const key = `${square}/${spot}`;
      if (this.#reaching.has(key)) continue;
      this.#reaching.add(key);
      this.client
        .group("field", square)
        .call<Lantern>("take", { spot, team: this.team })
        .then(({ value }) => {
          this.onNews(`One ${value.colour} lantern for the ${this.team}`);
          this.#rankAt = Date.now() + 1000; // the point goes by a message
        }, this.#complain)
        .finally(() => setTimeout(() => this.#reaching.delete(key), 5000));
    }
  }

  offer(to: string, give: string, want: string): void {
    const trade = crypto.randomUUID();
    this.#offered.add(trade);
    this.client.group("mailbox", this.player).call("offer", { trade, to, give, want }).catch(this.#complain);
  }

  say(text: string): void {
    this.client.group("chat", this.team).call("say", { text }).catch(this.#complain);
  }

  answer(trade: string, method: "accept" | "cancel"): void {
    this.client.group("trade", trade).call(method).catch(this.#complain);
  }

  /** If this doesn't get through, the player fades when its presence expires. */
  leave(): void {
    if (this.#reported) this.#tellPresence(this.#reported, "leave", {}).catch(this.#complain);
  }

  /** A player who leaves a cut-off cell would rather go on at once than wait for what it saw there. */
  #presence(at: Point): Group {
    const group = this.client.group("presence", `lanternfield/${squareOf(at)}`);
    group.giveUpWhenBehind();
    return group;
  }

  /** One call is told that the session was given up. Presence needs nothing that is gone, and a second run does no harm. */
  async #tellPresence(at: Point, method: "update" | "leave", argument: object): Promise<void> {
    const tell = () => this.#presence(at).call(method, { player: this.player, ...argument });
    await tell().catch((error) => (error.code === "session_lost" ? tell() : Promise.reject(error)));
  }

  #enter(name: string): Square {
    const corner = cornerOf(name);
    const [field, presence] = [this.client.group("field", name), this.#presence(corner)];
    const square: Square = { lanterns: [], neighbours: [], leave: () => {} };
    const stops = [
      this.#watch<{ spot: number; east: number; south: number; colour: Colour }[]>(field, "lanterns", (lit) => {
        square.lanterns = lit.map(({ spot, east, south, colour }) => {
          return { square: name, spot, colour, x: corner.x + east * blockMetres, y: corner.y + south * blockMetres };
        });
      }),
      this.#watch<{ players: (Position & { player: string })[] }>(presence, "nearby", ({ players }) => {
        square.neighbours = players.map((other) => ({ player: other.player, ...this.ground.pointOf(other) }));
      }),
    ];
    square.leave = () => {
      for (const stop of stops) stop();
    };
    return square;
  }

  async #report(): Promise<void> {
    const [last, now] = [this.#reported, { ...this.me, at: Date.now() }];
    if (last && distance(last, now) === 0 && now.at - last.at < remindEveryMs) return;
    await this.#tellPresence(now, "update", this.ground.positionOf(now));
    if (last && squareOf(last) !== squareOf(now)) this.leave();
    this.#reported = now;
  }

  async #followTrade(name: string): Promise<void> {
    if (this.#knownTrades.has(name)) return;
    this.#knownTrades.add(name);
    const group = this.client.group("trade", name);
    // The mailbox may hear of an offer before the trade does.
    const exists = () => group.call("get").then(Boolean, () => false);
    for (let pauseMs = 50; pauseMs < remindEveryMs && !(await exists()); pauseMs *= 2) await sleep(pauseMs);
    const stop = this.#watch<Trade>(group, "get", (trade) => {
      if (trade.state === "offered" || trade.state === "accepted") {
        this.trades.set(name, trade);
        return;
      }
      stop();
      if (this.trades.delete(name) || this.#offered.has(name)) {
        const [other, given, got] =
          trade.from === this.player ? [trade.to, trade.give, trade.want] : [trade.from, trade.want, trade.give];
        const end = trade.state === "refused" ? "failed: a lantern was missing" : `is ${trade.state}`;
        this.onNews(`The trade of your ${given} for ${other}'s ${got} ${end}`);
      }
    });
  }

  /** Gives a way to stop, after which the group no longer follows this player. */
  #watch<T>(group: Group, method: string, show: (value: T) => void, options?: WatchOptions): () => void {
    const stopper = new AbortController();
    const replies: AsyncIterable<Reply<T>> = group.watch(method, {}, { ...options, signal: stopper.signal });
    (async () => {
      for await (const { value } of replies) show(value);
      group.forget();
    })().catch(this.#complain);
    return () => stopper.abort();
  }

  async #every(pauseMs: number, task: () => Promise<void>): Promise<never> {
    for (;;) {
      await task().catch(this.#complain);
      await sleep(pauseMs);
    }
  }

  readonly #complain = (error: Error) => {
    if (!(error instanceof TagalongError)) this.onNews(error.message);
    else this.onNews(unreachable.includes(error.code) ? "The network is not answering" : error.detail);
  };
}

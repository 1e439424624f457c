import { Allowance } from "./allowance.js";
import { Budget } from "./budget.js";
import { Call, type CallOptions, flushMethod } from "./call.js";
import { Clock } from "./clock.js";
import type { Connection } from "./connection.js";
import { followCursor } from "./cursor.js";
import { TagalongError } from "./error.js";
import { Finder, type Position } from "./finder.js";
import { awaitWrites, flushAll, watchLosses } from "./flush.js";
import { Lifeline } from "./lifeline.js";
import type { Entry, Link } from "./link.js";
import { type Names, SpareNames } from "./names.js";
import type { Context } from "./operation.js";
import { Past } from "./past.js";
import { type GroupName, outgoing } from "./records.js";
import { checkNames, prepare, type Reply } from "./reply.js";
import { Routes } from "./routes.js";
import { type TokenSource, Tokens } from "./tokens.js";
import type { FunctionType, TypedGroup } from "./typed.js";
import { Watch, type WatchOptions } from "./watch.js";
import { WatchQueue } from "./watchqueue.js";

export interface ConnectOptions {
  /** Any nodes of the cluster. They are asked which entries to use. The admin token goes to these alone. */
  readonly urls: readonly string[];
  /** A token that never changes, or a source that is asked at first, before its last token expires, and when one is refused. */
  readonly token: string | TokenSource;
  /** Where the player is. Without it, the client starts at the first node to answer. */
  readonly position?: Position;
}

/**
 * Stands for a group's local writes that were not known to be saved when their client closed. Their site saves them when the cut heals.
 * To learn whether it has, add the session to another client's. Then flush, or make this call, which waits for them.
 */
export interface UnsavedWrite extends GroupName {
  readonly method: string;
  readonly argument: Uint8Array;
  /** Empty: the call needs none. */
  readonly id: string;
  readonly session: string;
}

/** What a client knew of its local writes when it closed. */
export interface Closed {
  readonly unsaved: readonly UnsavedWrite[];
  /** The `session_lost` that `flush` has yet to report. */
  readonly refusal: TagalongError | undefined;
}

/** One player's view of one group. It holds nothing, so it needs no closing. */
export interface Group {
  /**
   * Runs a method. A Uint8Array is sent as it is, and any other argument as JSON. Rejects with a TagalongError.
   * Writes take effect in the order of these calls, without waiting for each other.
   */
  call<T = unknown>(method: string, argument?: unknown, options?: CallOptions): Promise<Reply<T>>;
  /** Gives the result of a read method, and again whenever it changes, across changes of cell and outages. */
  watch<T = unknown>(method: string, argument?: unknown, options?: WatchOptions): AsyncGenerator<Reply<T>, void>;
  /** Has the group kept near this player although it may not be called for long. */
  follow(): void;
  /** Stops drawing the group along until it is next called or followed. */
  forget(): void;
  /** What this player has seen of the group, to hand to another client or to keep across a restart. */
  session(): string;
  /** Makes later calls see all that a session stands for. Throws after some 10,000 with no call in between. */
  addSession(session: string): void;
  /**
   * Lets the player go on in a causal group at once after leaving a cut-off site. Its session then goes without the local writes
   * that it made or saw there, and the program is told as for `session_lost`. Otherwise the group's calls stay with that site.
   */
  giveUpWhenBehind(): void;
}

const tendEveryMs = 1000;
const remindEveryMs = 60_000;
// An entry is told of the groups that are followed or were used this lately, up to this many.
const recentUseMs = 5 * 60_000;
const maxApproaches = 32;
const closeWithinMs = 3000;

/** One player's session with a cluster: a socket to its entry, another to a standby, and what it has seen of each group. */
export class Client {
  readonly #context: Context;
  readonly #finder: Finder;
  readonly #pasts = new Map<string, Past>();
  readonly #names = new Map<string, SpareNames>();
  #tending: ReturnType<typeof setInterval> | undefined;
  #arrivedAt: Connection | undefined;
  #unannounced: string | undefined;
  #remindedAt = 0;

  private constructor({ urls, token }: ConnectOptions) {
    const shared = { clock: new Clock(), tokens: new Tokens(token), allowance: new Allowance() };
    const idle = () => this.#context.operations.size === 0;
    const inUse = (past: Past) => past.users > 0 || performance.now() - past.usedAt < recentUseMs;
    const sites = () => [...this.#pasts.values()].filter(inUse).map((past) => past.tiedTo);
    const moved = (entry: Link) => {
      for (const past of this.#pasts.values()) past.moveTo(entry);
    };
    const routes = new Routes(shared, () => this.#entriesChanged(), idle, sites, moved);
    this.#context = {
      ...shared,
      routes,
      operations: new Set(),
      writes: new Map(),
      lifeline: new Lifeline(),
      budget: new Budget(),
      watchQueue: new WatchQueue(),
      closing: false,
      closed: false,
    };
    this.#finder = new Finder(shared, routes, urls);
    shared.tokens.onRenewed = (renewed) => {
      for (const link of routes.links) link.authenticate(renewed);
    };
  }

  /** Finds the nearest entries and starts to connect to them. Calls may follow at once. */
  static async connect(options: ConnectOptions): Promise<Client> {
    const client = new Client(options);
    await client.#finder.search(options.position);
    client.#tending = setInterval(() => client.#tend(), tendEveryMs);
    return client;
  }

  /** The entry that calls go to now, if any is connected. */
  get entry(): string | undefined {
    this.#context.routes.heed();
    return this.#context.routes.home?.connection?.node;
  }

  /** Counts the groups in which the player has made or seen a local write, and has yet to hear that it is saved. */
  get unsaved(): number {
    return [...this.#pasts.values()].filter((past) => past.unsaved).length;
  }

  /** The cluster's clock, in Unix milliseconds. */
  now(): number {
    return this.#context.clock.now();
  }

  /** Brings all the strict groups that are named for a player to this client's entry. Call it once, when the app opens. */
  here(player: string): void {
    checkNames({ player });
    this.#unannounced = this.#arrivedAt ? undefined : player;
    this.#arrivedAt?.send(outgoing.approach(true, { function: "", group: player }, ""));
  }

  group(functionName: string, groupName: string): Group;
  /** With the type of what a function's `define` gives, wrong methods and arguments don't compile. */
  group<F extends FunctionType>(functionName: string, groupName: string): TypedGroup<F>;
  // Once more, since ReturnType sees only the last.
  group(functionName: string, groupName: string): Group;
  group(functionName: string, groupName: string): Group {
    const name = { function: functionName, group: groupName };
    checkNames(name);
    const context = this.#context;
    return {
      call: (method, argument, options = {}) =>
        new Promise((resolve, reject) => {
          if (context.closing) throw new TagalongError("cancelled", "the client was closed");
          const past = this.#past(name);
          new Call(context, past, method, prepare(method, argument, options.id), options, resolve, reject).start();
        }),
      watch: (method, argument, options = {}) => this.#watch(name, method, prepare(method, argument), options),
      follow: () => {
        const past = this.#past(name);
        if (!past.followed) this.#approach([past], true);
        past.followed = true;
      },
      forget: () => {
        Object.assign(this.#past(name), { followed: false, usedAt: -Infinity });
      },
      session: () => this.#past(name).session,
      addSession: (session) => {
        this.#past(name).add(session);
        this.#past(name).takenOverAt = Math.max(Date.now(), this.now());
      },
      giveUpWhenBehind: () => {
        this.#past(name).givesUp = true;
      },
    };
  }

  /**
   * Keeps spare names for a function's groups from now on, and renews them as the player moves.
   * Each begins with the prefix: a player's own groups need one that begins with its ID and a slash.
   */
  names(functionName: string, prefix = ""): Names {
    checkNames({ function: functionName, group: prefix });
    const key = JSON.stringify([functionName, prefix]);
    const names = this.#names.get(key) ?? new SpareNames(this.#context, functionName, prefix);
    this.#names.set(key, names);
    names.tend();
    return names;
  }

  /** Attaches to the entries nearest a position, and waits until calls go there. Call it with every fix: it asks the cluster only every 100 m. */
  async moveTo(position: Position): Promise<void> {
    await this.#finder.search(position);
    await this.#context.routes.arrived();
  }

  /** Names the entry, a standby and any spares. The last entry serves until the new one is connected. */
  setEntries(entries: readonly Entry[]): void {
    this.#finder.use(entries);
  }

  /**
   * Waits until the local writes that the player has started or seen so far are saved.
   * Rejects with `session_lost`, and names the groups, if any has been lost or given up, and no flush had said so when this one began.
   */
  async flush(signal?: AbortSignal): Promise<void> {
    const [context, takeLosses] = [this.#context, watchLosses(this.#pasts)];
    const failure = (await awaitWrites(context, signal)) ?? (await flushAll(context, this.#pasts.values(), signal));
    const error = takeLosses() ?? failure;
    if (error) throw error;
  }

  /** Fails the calls in flight, ends the watches, and flushes for up to 3 s. It never rejects. */
  async close(): Promise<Closed> {
    const takeLosses = watchLosses(this.#pasts);
    this.#context.closing = true;
    for (const operation of this.#context.operations) {
      if (!(operation instanceof Call && operation.flushes)) operation.cancel("the client was closed");
    }
    if (this.unsaved > 0) await flushAll(this.#context, this.#pasts.values(), AbortSignal.timeout(closeWithinMs));
    this.#context.closed = true;
    for (const operation of this.#context.operations) operation.cancel("the client was closed");
    clearInterval(this.#tending);
    this.#context.lifeline.stop();
    this.#context.routes.close();
    const unsaved = [...this.#pasts.values()].filter((past) => past.unsaved);
    return {
      unsaved: unsaved.map(({ name, session }) => ({
        ...name,
        method: flushMethod,
        argument: new Uint8Array(),
        id: "",
        session,
      })),
      refusal: takeLosses(),
    };
  }

  async *#watch<T>(name: GroupName, method: string, argument: Uint8Array, options: WatchOptions) {
    const open = (from: Uint8Array, before?: Watch<T>) =>
      this.#context.closing ? undefined : new Watch<T>(this.#context, this.#past(name), method, from, options, before);
    if (options.cursor !== undefined) yield* followCursor(options.cursor, argument, open);
    else yield* open(argument)?.replies() ?? [];
  }

  #past(name: GroupName): Past {
    const key = JSON.stringify([name.function, name.group]);
    const past = this.#pasts.get(key) ?? new Past(name, Math.max(Date.now(), this.now()));
    this.#pasts.set(key, past);
    return past;
  }

  #entriesChanged(): void {
    const { routes, operations } = this.#context;
    // A stand-in is told nothing: groups would move to it, and back when the outage ends.
    const connection = routes.settled ? routes.home?.connection : undefined;
    if (connection !== this.#arrivedAt) {
      this.#arrivedAt = connection;
      if (this.#unannounced !== undefined) this.here(this.#unannounced);
      this.#remind(true);
    }
    for (const operation of [...operations]) operation.step();
  }

  #tend(): void {
    const { routes, tokens, clock } = this.#context;
    tokens.renewIfDue(clock.now());
    for (const link of routes.links) link.connection?.keepAlive();
    const reminderDue = () => performance.now() - this.#remindedAt >= remindEveryMs;
    if (reminderDue() || !routes.unheeded) routes.steer();
    if (reminderDue()) this.#remind(false);
    this.#finder.searchAgainIfLost();
    for (const names of this.#names.values()) names.tend();
  }

  /** Tells the entry which groups to expect calls for, and drops what is no longer needed. A causal token is a promise, so it stays. */
  #remind(arriving: boolean): void {
    const now = performance.now();
    this.#remindedAt = now;
    const idle = (past: Past) => (past.followed || past.users > 0 ? 0 : now - past.usedAt);
    for (const [key, past] of this.#pasts) {
      const needed = past.causal || past.givesUp || past.line.last || past.line.stops.ids(false).length > 0;
      if (!needed && idle(past) > 2 * recentUseMs) this.#pasts.delete(key);
    }
    const recent = [...this.#pasts.values()].filter((past) => idle(past) < recentUseMs);
    this.#approach(recent.sort((a, b) => idle(a) - idle(b)).slice(0, maxApproaches), arriving);
  }

  #approach(pasts: readonly Past[], arriving: boolean): void {
    for (const past of pasts) this.#arrivedAt?.send(outgoing.approach(arriving, past.name, past.session));
  }
}

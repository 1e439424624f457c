import { Allowance } from "./allowance.js";
import { Budget } from "./budget.js";
import { Call, type CallOptions } from "./call.js";
import { Clock } from "./clock.js";
import type { Connection } from "./connection.js";
import { TagalongError } from "./error.js";
import { Finder, type Position } from "./finder.js";
import { Lifeline } from "./lifeline.js";
import type { Entry, Link } from "./link.js";
import { type Names, SpareNames } from "./names.js";
import type { Context } from "./operation.js";
import { Past } from "./past.js";
import { type GroupName, outgoing } from "./records.js";
import { checkNames, prepare, type Reply } from "./reply.js";
import { Routes } from "./routes.js";
import { type TokenSource, Tokens } from "./tokens.js";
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

/** A write that only a cut-off site held. To make sure of it, call it again under its ID through another client. */
export interface UnsavedWrite extends GroupName {
  readonly method: string;
  readonly argument: Uint8Array;
  readonly id: string;
  /** What it had seen. Add it to the other client's session, or an earlier write may land later. */
  readonly session: string;
}

/** What a client could not save before it closed. */
export interface Closed {
  /** In order. They are lost if their site's disk is. */
  readonly unsaved: readonly UnsavedWrite[];
  /** Names each that was refused for good when sent again, and that `flush` has not reported. */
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
}

const tendEveryMs = 1000;
const remindEveryMs = 60_000;
// An entry is told of the groups that are followed or were used this lately, up to this many.
const recentUseMs = 5 * 60_000;
const maxApproaches = 32;
const maxUnsaved = 1024;
const closeWithinMs = 3000;

/** One player's session with a cluster: a socket to its entry, another to a standby, and what it has seen of each group. */
export class Client {
  readonly #context: Context;
  readonly #finder: Finder;
  readonly #pasts = new Map<string, Past>();
  readonly #names = new Map<string, SpareNames>();
  readonly #flushes = new Set<() => void>();
  #tending: ReturnType<typeof setInterval> | undefined;
  #closed = false;
  #arrivedAt: Connection | undefined;
  #unannounced: string | undefined;
  #remindedAt = 0;

  private constructor({ urls, token }: ConnectOptions) {
    const shared = { clock: new Clock(), tokens: new Tokens(token), allowance: new Allowance() };
    const idle = () => this.#context.operations.size === 0;
    const inUse = (past: Past) => past.users + past.unsaved.length > 0 || performance.now() - past.usedAt < recentUseMs;
    const sites = () => [...this.#pasts.values()].filter(inUse).map((past) => past.tiedTo);
    const routes = new Routes(shared, () => this.#entriesChanged(), idle, sites);
    this.#context = {
      ...shared,
      routes,
      operations: new Set(),
      writes: new Map(),
      lifeline: new Lifeline(),
      budget: new Budget(),
      watchQueue: new WatchQueue(),
      closing: false,
      refuseWrite: (past) =>
        past.unsaved.length > 0 && this.unsaved >= maxUnsaved
          ? new TagalongError("overloaded", `${maxUnsaved} writes are still saved only at a cut-off site`)
          : undefined,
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

  /** The writes that are so far held only by a cut-off site and this client. */
  get unsaved(): number {
    return [...this.#pasts.values()].reduce((sum, past) => sum + past.unsaved.length, 0);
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
      session: () => this.#past(name).stored,
      addSession: (session) => {
        this.#past(name).add(session);
        this.#past(name).addedAt = Math.max(Date.now(), this.now());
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

  /** Waits until no write is unsaved. Rejects if any was refused for good when sent again, and names them all. */
  async flush(signal?: AbortSignal): Promise<void> {
    await this.#awaitSaved(signal);
    const [refusal, unsaved] = [this.#takeRefusal(), this.unsaved];
    if (refusal) throw refusal;
    if (unsaved > 0)
      throw new TagalongError("cancelled", `${unsaved} writes are saved only at a cut-off site`, "unknown");
  }

  /** Fails the calls in flight, ends the watches, and tries for up to 3 s to save what is unsaved. It never rejects. */
  async close(): Promise<Closed> {
    this.#context.closing = true;
    for (const operation of this.#context.operations) operation.cancel("the client was closed");
    if (this.unsaved > 0) await this.#awaitSaved(AbortSignal.timeout(closeWithinMs));
    this.#closed = true;
    clearInterval(this.#tending);
    this.#context.lifeline.stop();
    this.#context.routes.close();
    for (const check of this.#flushes) check();
    for (const past of this.#pasts.values()) past.takeInResent();
    const unsaved = [...this.#pasts.values()].flatMap((past) =>
      past.unsaved.map((write) => {
        const { method, argument, id } = write.request;
        return { ...past.name, method, argument, id, session: past.sessionOf(write) };
      }),
    );
    return { unsaved, refusal: this.#takeRefusal() };
  }

  /** Gives one error for all the writes that are yet to be reported, with the code and the ID of the first. */
  #takeRefusal(): TagalongError | undefined {
    const all = [...this.#pasts.values()].flatMap((past) => past.refusals.splice(0));
    const detail = all.map((refusal) => refusal.detail).join("\n");
    return all[0] && new TagalongError(all[0].code, detail, "unknown", all[0].id);
  }

  #awaitSaved(signal: AbortSignal | undefined): Promise<void> {
    return new Promise((resolve) => {
      const check = () => {
        if (this.unsaved > 0 && !this.#closed && !signal?.aborted) return;
        this.#flushes.delete(check);
        signal?.removeEventListener("abort", check);
        resolve();
      };
      this.#flushes.add(check);
      signal?.addEventListener("abort", check);
      check();
      this.#resendUnsaved();
    });
  }

  async *#watch<T>(name: GroupName, method: string, argument: Uint8Array, options: WatchOptions) {
    if (!this.#context.closing)
      yield* new Watch<T>(this.#context, this.#past(name), method, argument, options).replies();
  }

  #past(name: GroupName): Past {
    const key = JSON.stringify([name.function, name.group]);
    const past = this.#pasts.get(key) ?? new Past(name, this.#context.tokens);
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
    this.#resendUnsaved();
    if (reminderDue()) this.#remind(false);
    this.#finder.searchAgainIfLost();
    for (const names of this.#names.values()) names.tend();
  }

  #resendUnsaved(): void {
    const checkFlushes = () => {
      for (const check of this.#flushes) check();
    };
    for (const past of this.#pasts.values()) {
      const link = past.unsaved.length > 0 ? this.#pickForPass(past) : undefined;
      if (!link?.connection) continue;
      this.#context.lifeline.expectAnswers(this.#context);
      void past.resend(link, link.connection).then(checkFlushes);
    }
    checkFlushes();
  }

  /** Usually leaves unsaved writes at their site. In a flush it takes the entries in turn, since another may save them. */
  #pickForPass({ tiedTo, insists, triedAt }: Past): Link | undefined {
    const { routes } = this.#context;
    const other = this.#flushes.size > 0 ? routes.pick({ except: new Set([triedAt ?? tiedTo]) }) : undefined;
    return other?.connection ? other : routes.pick({ tiedTo, insists });
  }

  /** Tells the entry which groups to expect calls for, and drops what is no longer needed. A causal token is a promise, so it stays. */
  #remind(arriving: boolean): void {
    const now = performance.now();
    this.#remindedAt = now;
    const idle = (past: Past) => (past.followed || past.users > 0 ? 0 : now - past.usedAt);
    for (const [key, past] of this.#pasts) {
      if (!past.causal && !past.line.last && past.line.stops.ids.length === 0 && idle(past) > 2 * recentUseMs)
        this.#pasts.delete(key);
    }
    const recent = [...this.#pasts.values()].filter((past) => idle(past) < recentUseMs);
    this.#approach(recent.sort((a, b) => idle(a) - idle(b)).slice(0, maxApproaches), arriving);
  }

  #approach(pasts: readonly Past[], arriving: boolean): void {
    for (const past of pasts) this.#arrivedAt?.send(outgoing.approach(arriving, past.name, past.session));
  }
}

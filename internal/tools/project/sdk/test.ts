// The test kit for Tagalong functions. It runs them in the real sandbox, with no cluster.
//
// A World keeps the platform's rules for access, atomic calls, limits, expiry, messages, requests, timers, attendance and migrations.
// It has one replica of each group, and its clock moves only when told to. Its randomness is the same in every run.
// It needs the command `tagalong` on the PATH, or in $TAGALONG.

import { AsyncLocalStorage } from "node:async_hooks";
import { type ChildProcessWithoutNullStreams, spawn } from "node:child_process";
import type { Socket } from "node:net";
import { resolve } from "node:path";
import { createInterface } from "node:readline";
import { isInteger, parse, stringify } from "lossless-json";
import type { Caller, Defined } from "tagalong";

/** A call that failed, with the code that a client would get. Only a function_error's detail is sure to be worded as a node's. */
export class CallError extends Error {
  override name = "CallError";
  readonly code: "function_error" | "forbidden" | "not_found" | "too_large" | "bad_request" | "overloaded";

  constructor(code: CallError["code"], detail: string) {
    super(detail);
    this.code = code;
  }
}

/** One write, as its function's feed reports it. */
export interface Change {
  group: string;
  version: number;
  /** In Unix milliseconds. */
  time: number;
  /** Or "$expire", "$migrate" or "$delete". */
  method: string;
  caller: Caller;
  functionVersion: number;
  set: Record<string, unknown>;
  deleted: string[];
}

/** Plays an endpoint. A request's URL is https://NAME.test, and then its path. */
export type Endpoint = (request: Request) => Response | Promise<Response>;

type Methods<F extends Defined> = NonNullable<F["~methods"]>;
type Arguments<Argument> = {} extends Argument ? [argument?: Argument] : [argument: Argument];

/** One caller's view of one group. */
export interface Group<F extends Defined = Defined> {
  /** Runs a method, and gives its result. A Uint8Array is sent as the text that it holds, and any other argument as JSON. Rejects with a CallError. */
  call<M extends keyof Methods<F> & string>(method: M, ...argument: Arguments<Methods<F>[M]["argument"]>): Promise<Methods<F>[M]["result"]>;
  /**
   * Has a player watch the read by which the function keeps attendance, and rejects if that read does. She joins at once, unless she has already.
   * The result stops the watch. Once she has none, she leaves when `advance` has passed the grace.
   */
  attend(player: string, argument?: unknown): Promise<() => Promise<void>>;
  /** Gives the view of a player with this ID, or of any other caller. */
  as(caller: string | Caller): Group<F>;
  /**
   * Gives a new group these keys, and runs no code. An integer is also a counter.
   * With `before`, the group is as earlier code left it: it gets that migration, and the later ones, at its next call.
   */
  seed(keys: Record<string, unknown>, options?: { before: string }): Promise<void>;
  /** Gives the group's keys. It runs no code, not even a migration. */
  dump(): Promise<Record<string, unknown>>;
  /** Ends the group for good. */
  delete(): Promise<void>;
}

/** Functions, their groups, and a clock. Make one for each test: only a file's first builds anything. */
export class World {
  /** Keeps messages and requests back until `deliver` is called. Otherwise they arrive before the call that sent them returns. */
  hold = false;
  /** What the functions have logged, the stacks of their crashes, and why messages and timers failed. Each line is also printed. */
  readonly log: string[] = [];
  readonly #id = ++lastId;
  readonly #endpoints = new Map<string, Endpoint>();
  #now = 0;
  #last: Promise<unknown> = Promise.resolve();

  private constructor() {}

  /** Makes a world, and deploys these folders or .wasm files. */
  static async load(...paths: [string, ...string[]]): Promise<World> {
    const world = new World();
    for (const path of paths) await world.deploy(path);
    return world;
  }

  /** The world's clock, in Unix milliseconds. It begins with the year 2030. */
  get now(): number {
    return this.#now;
  }

  /**
   * Builds a folder as `tagalong deploy` does, and makes each of its functions the next version under the name that `define` gave it.
   * With a name, it deploys one function under that. Groups migrate at their next call, and failed messages and timers are tried again.
   */
  async deploy(path: string, options?: { name: string }): Promise<void> {
    await this.#ask({ op: "deploy", path: resolve(path), name: options?.name });
  }

  /** Gives the admin's view of a group. With a function's type, wrong methods and arguments don't compile. */
  group<F extends Defined = Defined>(functionName: string, groupName: string): Group<F> {
    const group = `${functionName}/${groupName}`;
    const view = ({ kind, id }: Caller): Group<F> => ({
      call: async (method, ...[argument = {}]) => {
        const caller = { kind: callerKinds.indexOf(kind), id };
        return decode(await this.#ask({ op: "call", group, method, argument: encode(argument), caller })) as never;
      },
      attend: async (player, argument = {}) => {
        const watch = await this.#ask<number>({ op: "attend", group, name: player, argument: encode(argument) });
        return () => this.#ask({ op: "stopWatch", watch });
      },
      as: (caller) => view(typeof caller === "string" ? { kind: "player", id: caller } : caller),
      seed: (keys, options) => this.#ask({ op: "seed", group, keys: mapValues(keys, encode), before: options?.before }),
      dump: async () => mapValues(await this.#ask<Record<string, string>>({ op: "dump", group }), decode),
      delete: () => this.#ask({ op: "delete", group }),
    });
    return view({ kind: "admin", id: "" });
  }

  /** Moves the clock on. Keys expire, timers fire, and failed messages are tried again, each at its own time. */
  async advance(ms: number): Promise<void> {
    const century = 100 * 365 * 86_400_000;
    if (!Number.isInteger(ms) || ms < 0 || ms > century) throw new RangeError(`the clock can't move on by ${ms} ms`);
    await this.#ask({ op: "advance", ms });
  }

  /** Gives a name a value for all later calls, as `tagalong config set` does. Undefined removes it. */
  async setConfig(name: string, value: unknown): Promise<void> {
    await this.#ask({ op: "setConfig", name, argument: JSON.stringify(value) ?? "" });
  }

  /** Tries to deliver one message or request, and says whether any was ready. Those between the same two groups keep their order. */
  deliver(): Promise<boolean> {
    return this.#ask({ op: "deliver" });
  }

  /** Has a handler play the endpoint of that name, and tries the failed requests again. No socket is opened, and nothing is signed. */
  endpoint(name: string, handler: Endpoint): Promise<void> {
    this.#endpoints.set(name, handler);
    return this.#ask({ op: "endpoint", name });
  }

  /** Counts the messages, requests, timers, joins and leaves that have failed, and wait to be tried again. */
  failed(): Promise<number> {
    return this.#ask({ op: "failed" });
  }

  /** Acts as if a function's feed were full, until the result is called. If the feed is complete, its groups meanwhile refuse writes. */
  async fillFeed(functionName: string): Promise<() => Promise<void>> {
    await this.#ask({ op: "fillFeed", name: functionName });
    return () => this.#ask({ op: "drainFeed", name: functionName });
  }

  /** Lists the writes that a function has made while it declared a feed, oldest first. */
  async changes(functionName: string): Promise<Change[]> {
    const changes = await this.#ask<any[] | null>({ op: "changes", name: functionName });
    return (changes ?? []).map((change) => ({
      group: change.Group,
      version: change.Version,
      time: Date.parse(change.Time),
      method: change.Method,
      caller: { kind: callerKinds[change.Caller.Kind]!, id: change.Caller.ID },
      functionVersion: change.FunctionVersion,
      set: mapValues(change.Set, decode),
      deleted: change.Deleted ?? [],
    }));
  }

  /** The fuel that all of this world's calls have burnt, which is the same in every run. A node burns some 4 million in a millisecond. */
  fuel(): Promise<number> {
    return this.#ask({ op: "fuel" });
  }

  /** A world does one thing at a time, in the order asked. */
  async #ask<Value>(request: object): Promise<Value> {
    const within = answering.getStore();
    if (within?.world === this && within.open) throw new Error("an endpoint's handler can't use its world, which is waiting for it");
    const whole = { ...request, world: this.#id, hold: this.hold };
    const asked = this.#last.then(() => this.#exchange(whole));
    this.#last = asked.catch(() => {});
    return (await asked) as Value;
  }

  async #exchange(request: object): Promise<unknown> {
    const [id, thrown] = [++lastId, [] as unknown[]];
    for (let next = request; ; ) {
      const { now, log = [], http, error, value } = await (command ??= new Command()).send(id, next);
      this.#now = now;
      for (const line of log) {
        this.log.push(line);
        console.log(line);
      }
      if (!http) {
        if (thrown.length > 0) throw thrown[0];
        if (error) throw new CallError(error.code, error.detail);
        return value;
      }
      // A handler's exception, such as a failed expectation, fails the request and then the test.
      const response = await this.#respond(http).catch((reason) => (thrown.push(reason), { status: 500 }));
      next = { op: "respond", world: this.#id, ...response };
    }
  }

  async #respond({ endpoint, method, path, headers, body }: HttpRequest) {
    const request = new Request(`https://${endpoint}.test${path}`, { method, headers, body: body && method !== "GET" ? Buffer.from(body, "base64") : null });
    const within = { world: this, open: true };
    try {
      const response = await answering.run(within, this.#endpoints.get(endpoint)!, request);
      if (!(response?.status >= 200)) throw new TypeError(`the handler of ${endpoint} must give a Response with a status`);
      return { status: response.status, body: Buffer.from(await response.arrayBuffer()).toString("base64") };
    } finally {
      within.open = false;
    }
  }
}

// The rest joins the above to `tagalong kit`.

interface HttpRequest {
  endpoint: string;
  method: string;
  path: string;
  headers: Record<string, string>;
  body: string;
}

interface Reply {
  id: number;
  now: number;
  log?: string[];
  http?: HttpRequest;
  error?: { code: CallError["code"]; detail: string };
  value?: unknown;
}

const callerKinds = ["admin", "player", "group", "timer"] as const;
const answering = new AsyncLocalStorage<{ world: World; open: boolean }>();
let lastId = 0;
let command: Command | undefined;

/** One child process serves all worlds. It ends with this one, and keeps it alive only while a reply is due. */
class Command {
  readonly #child: ChildProcessWithoutNullStreams;
  readonly #waiting = new Map<number, { resolve(reply: Reply): void; reject(reason: Error): void }>();
  #ended: Error | undefined;

  constructor() {
    const program = process.env.TAGALONG || "tagalong";
    this.#child = spawn(program, ["kit", resolve("node_modules/.cache/tagalong")]);
    let complaint = "";
    this.#child.stderr.on("data", (text) => (complaint += text));
    this.#child.stdin.on("error", () => {}); // the next two tell why
    this.#child.on("error", (error) => this.#end(`the test kit needs the command tagalong on the PATH, or in $TAGALONG: ${error.message}`));
    this.#child.on("close", () => this.#end(`\`${program} kit\` has ended: ${complaint}`));
    createInterface(this.#child.stdout).on("line", (line) => {
      const reply: Reply = JSON.parse(line);
      this.#waiting.get(reply.id)?.resolve(reply);
      this.#waiting.delete(reply.id);
      if (this.#waiting.size === 0) this.#keepAlive("unref");
    });
  }

  send(id: number, request: object): Promise<Reply> {
    return new Promise((resolve, reject) => {
      if (this.#ended) throw this.#ended;
      this.#child.stdin.write(`${JSON.stringify({ id, ...request })}\n`);
      this.#waiting.set(id, { resolve, reject });
      this.#keepAlive("ref");
    });
  }

  #keepAlive(how: "ref" | "unref"): void {
    for (const handle of [this.#child, ...(this.#child.stdio as unknown as Socket[])]) handle[how]();
  }

  #end(why: string): void {
    this.#ended ??= new Error(why);
    for (const { reject } of this.#waiting.values()) reject(this.#ended);
  }
}

// As in a function and in the client, an integer that a number can't hold is a bigint, and only a bigint is written as such digits.
const exactly = (digits: string) => (isInteger(digits) && !Number.isSafeInteger(+digits) ? BigInt(digits) : +digits);
const largeNumbers = { test: (n: unknown) => Number.isInteger(n) && !Number.isSafeInteger(n), stringify: (n: unknown) => (n as number).toExponential() };

const encode = (value: unknown) => (value instanceof Uint8Array ? Buffer.from(value).toString() : stringify(value, undefined, undefined, [largeNumbers]));

/** Gives what isn't JSON as text: a function in Go may store or return that. */
function decode(text: string): unknown {
  try {
    return parse(text, null, exactly);
  } catch {
    return text;
  }
}

function mapValues<From, To>(record: Record<string, From>, change: (value: From) => To): Record<string, To> {
  return Object.fromEntries(Object.entries(record).map(([key, value]) => [key, change(value)]));
}

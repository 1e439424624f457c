// The SDK for Tagalong functions in TypeScript and JavaScript.
//
// Every call starts from the memory that the script's top level left. Only what it stores through its Call lasts.
// Handlers are synchronous. The async helpers that one starts run to their end within its call, which fails if one does.
// Arguments, results, stored values and messages are JSON.
// An integer that a number can't hold exactly, such as a 64-bit ID, is read as a bigint, and a bigint is written as its digits.

/** Which players may call a method. "own" is the player whose ID is the group's name, or its part before the first "/". */
export type Access = "none" | "own" | "any";

export interface Caller {
  kind: "admin" | "player" | "group" | "timer";
  /** A player's ID, a sender as FUNCTION/GROUP, or a timer's name. */
  id: string;
}

export interface HttpRequest {
  /** POST, unless given. */
  method?: "GET" | "POST" | "PUT" | "PATCH" | "DELETE";
  /** Follows the endpoint's URL, and may have a query. Pass any user's text in it through encodeURIComponent. */
  path?: string;
  /** application/json, unless given. */
  contentType?: string;
  /** A string is sent as it is, and anything else as JSON, if put would take it. */
  body?: unknown;
  /** A write("none") of this function. It gets an HttpResponse, exactly once. */
  onResponse?: string;
  /** Comes back with the response. The endpoint doesn't see it. */
  context?: unknown;
  /** Ends a request that has no response by then. onResponse then gets the status 0. It may still have arrived. */
  giveUpMs?: number;
  /** Has it wait for the group's earlier such requests to the endpoint, and for about 30 s behind one that fails. It can't be given up. */
  inOrder?: boolean;
}

export interface HttpResponse<Context = undefined> {
  /** 0 if the request was given up. */
  status: number;
  body: string;
  /** Why it was given up. */
  error?: string;
  /** In place of a body that isn't UTF-8. */
  body_base64?: string;
  /** The body passed the limit, and this is its beginning. */
  truncated?: true;
  context: Context;
}

/** A message whose receiver is gone. */
export interface Returned<Argument = unknown> {
  function: string;
  group: string;
  method: string;
  argument: Argument;
}

/** What the SDK needs of a Standard Schema (standardschema.dev), such as one by zod, Valibot or ArkType. */
export interface Schema<Input = unknown, Output = Input> {
  readonly "~standard": {
    readonly validate: (value: unknown) => Verdict<Output> | Promise<Verdict<Output>>;
    readonly jsonSchema?: { input(options: { target: string; libraryOptions: Record<string, unknown> }): unknown };
    readonly types?: { readonly input: Input; readonly output: Output } | undefined;
  };
}

type Verdict<Output> = { readonly value: Output; readonly issues?: undefined } | { readonly issues: readonly Issue[] };

interface Issue {
  readonly message: string;
  readonly path?: readonly (PropertyKey | { readonly key: PropertyKey })[] | undefined;
}

export interface Method<Argument = unknown, Result = unknown, Write extends boolean = boolean, Players extends Access = Access> {
  write: Write;
  players: Players;
  schema?: Schema | undefined;
  handle(call: Call, argument: unknown): unknown;
  /** Only a type: what a caller sends, and what the handler returns. */
  readonly "~types"?: { argument: Argument; result: Result };
}

/** What define gives. Clients, tests and `tagalong bindings` read a function's methods from its type. */
export interface Defined<Name extends string = string, Methods extends Record<string, Method> = Record<string, Method>> {
  readonly name: Name;
  /** Only a type: each method as a caller sees it. */
  readonly "~methods"?: {
    [Key in keyof Methods]: {
      write: Methods[Key]["write"];
      players: Methods[Key]["players"];
      argument: NonNullable<Methods[Key]["~types"]>["argument"];
      result: Answer<NonNullable<Methods[Key]["~types"]>["result"]>;
    };
  };
}

/** A caller gets an empty object if a handler returns nothing. */
type Answer<Result> = unknown extends Result ? unknown : Result extends void ? Record<string, undefined> : Json<Result>;

/** What JSON makes of a type. */
type Json<T> = unknown extends T
  ? unknown
  : T extends string | number | boolean | { toJSON(...key: never): unknown }
    ? (T extends { toJSON(...key: never): infer Shown } ? Shown : T)
    : T extends readonly unknown[]
      ? { [Index in keyof T]: Json<T[Index]> }
      : T extends object
        ? JsonObject<T>
        : T extends bigint
          ? number | bigint
          : T;

type JsonObject<T> = T extends ReadonlyMap<unknown, unknown> | ReadonlySet<unknown>
  ? Record<string, undefined>
  : T extends ArrayBufferView & ArrayLike<infer Item>
    ? Record<string, Json<Item>>
    : { [Key in keyof T as Key extends symbol ? never : IsMethod<T[Key]> extends true ? never : Key]: Json<T[Key]> };

type IsMethod<T> = unknown extends T ? false : [T] extends [(...any: never) => unknown] ? true : false;

export interface Definition<Methods extends Record<string, Method> = Record<string, Method>> {
  consistency: "strict" | "bounded" | "causal";
  /** How far the reads of a bounded group may lag. The default is 2000. */
  boundMs?: number;
  /** How soon a player should have an answer. The default is 30. It guides where groups are kept, and fails no call. */
  deadlineMs?: number;
  /** Lets a causal site that is cut off take puts and deletes of the keys with this prefix, which then rest on its one disk until it is back. */
  localKeys?: string;
  /** @deprecated It has no effect. Declare `localKeys`. */
  localWrites?: boolean;
  /**
   * Has the platform report every committed write, for `tagalong changes` and other readers. With `true` the feed keeps recent changes.
   * A complete one drops none until its named readers have acknowledged it, and refuses writes in the end if they stay away.
   */
  feed?: boolean | { complete: [string, ...string[]] };
  /** Has each group deleted for good, so long after its first write. Unsent messages, kept failures and timers that ring once put that off. */
  lifespanMs?: number;
  methods: Methods;
  /** Has the function told when a player joins a group and when she leaves it: by turns, and once each. A change of cell or of entry is no leave. */
  attendance?: Attendance;
  /** Before a group's next call, the steps that it hasn't had run in order, each once. The list may only grow, but a step's body may change. */
  migrations?: Migration[];
  /**
   * Runs on a group before its first call under another version of the function, so no deploy can be rolled back.
   * Beside migrations it is the first of them, named "migrate": it runs once more on each group, and never again.
   * @deprecated Use migrations. A function that has been deployed with this hook keeps it.
   */
  migrate?(call: Call, versions: { from: number; to: number }): void;
}

/** Joined and left are writes, whose caller is the player. One that throws has no effect, and is tried again for as long as it is due. */
export interface Attendance {
  /** A player is present while a client of hers watches this read on the group. */
  watch: string;
  /** How long she may be away, as in a tunnel, and not leave: from 3,000 to 3,600,000. The default is 10,000. */
  graceMs?: number;
  joined(call: Call): void;
  left(call: Call): void;
}

/** A step that converts the state which earlier code has left. */
export interface Migration {
  name: string;
  step(call: Call): void;
}

/** Thrown to refuse a call. The caller gets its message. Any other exception also goes to the function's log, with its stack. */
export class Refusal extends Error {}

export interface Declare<Write extends boolean> {
  /** The handler gets what the schema makes of the argument. A call whose argument doesn't fit is refused. */
  <Input, Output, Result, Players extends Access>(
    players: Players,
    schema: Schema<Input, Output>,
    handle: (call: Call, argument: Output) => Result,
  ): Method<Input, Result, Write, Players>;
  /** Without a schema the argument is whatever the caller sent: its type is not checked. */
  <Argument, Result = unknown, Players extends Access = Access, Handle = unknown>(
    players: Players,
    handle: Handle & ((call: Call, argument: Argument) => Result),
  ): Method<Taken<Handle, Argument>, Result, Write, Players>;
}

/** A handler that looks at no argument is sent an empty one. */
type Taken<Handle, Argument> = Handle extends (...all: infer All) => unknown ? (All extends [] | [unknown] ? Record<string, never> : Argument) : Argument;

/** Declares a method that changes nothing. */
export const read = declaring(false);

/** Declares a method that may change state, send messages and set timers. */
export const write = declaring(true);

function declaring<Write extends boolean>(write: Write): Declare<Write> {
  return (players: any, ...parts: any[]): any => {
    const [schema, handle] = typeof parts[1] === "function" ? parts : [undefined, parts[0]];
    if (parts[0] !== handle && typeof schema?.["~standard"]?.validate !== "function") throw new TypeError("a method's schema must be a Standard Schema, such as z.object({...})");
    if (typeof handle !== "function" || "~standard" in handle) throw new TypeError("a method needs a handler, as its last argument");
    return { write, players, schema, handle };
  };
}

/** Declares a step of a function's migrations. A new group needs none. */
export function migration(name: string, step: (call: Call) => void): Migration {
  return { name, step };
}

/** Declares a function. Export what this gives, so that clients and tests can use its type. */
export function define<Name extends string, Methods extends Record<string, Method>>(name: Name, definition: Definition<Methods>): Defined<Name, Methods> {
  if (host && functions.has(name)) throw new Error(`function ${name} is defined twice`);
  const settings = [
    "consistency",
    "boundMs",
    "deadlineMs",
    "localKeys",
    "localWrites",
    "feed",
    "lifespanMs",
    "methods",
    "attendance",
    "migrations",
    "migrate",
  ];
  const stray = Object.keys(definition).find((key) => !settings.includes(key));
  if (stray) throw new Error(`function ${name} has the unknown setting ${stray}: use ${settings.join(", ")}`);
  if (definition.localKeys !== undefined && (typeof definition.localKeys !== "string" || !definition.localKeys))
    throw new Error(`${name}'s localKeys must be the prefix of some keys`);
  for (const setting of ["boundMs", "deadlineMs", "lifespanMs"] as const) {
    const ms = definition[setting] ?? 1; // the manifest has nanoseconds, and 0 for none
    if (!Number.isFinite(ms) || ms < 1e-6) throw new Error(`${name}'s ${setting} must be a number above 0: leave it out for the default`);
  }
  if (definition.feed && definition.feed !== true && !Array.isArray(definition.feed.complete))
    throw new Error(`${name}'s feed must be true, or { complete: [READER, ...] }`);
  if ("migrate" in definition && typeof definition.migrate !== "function") throw new Error(`${name}'s migrate must be a function`);
  const methods = new Map<string, Method>(Object.entries(definition.methods));
  if (definition.migrate) methods.set("$migrate", write("none", definition.migrate));
  if (definition.attendance !== undefined) {
    const { watch, graceMs = 1, joined, left, ...others } = definition.attendance ?? {};
    if (!watch || typeof watch !== "string" || typeof joined !== "function" || typeof left !== "function" || Object.keys(others).length > 0)
      throw new Error(`${name}'s attendance must be { watch: READ, joined(call), left(call) }, and may have graceMs`);
    if (!Number.isFinite(graceMs) || graceMs < 1) throw new Error(`${name}'s graceMs must be a number above 0: leave it out for the default`);
    methods.set("$attendance.joined", write("none", joined)).set("$attendance.left", write("none", left));
  }
  if ("migrations" in definition && !Array.isArray(definition.migrations)) throw new Error(`${name}'s migrations must be an array`);
  const migrations = [...(definition.migrations ?? [])].map((each) => {
    if (typeof each?.name !== "string" || typeof each.step !== "function") throw new Error(`each of ${name}'s migrations must be made by migration(name, step)`);
    if (methods.has(`$${each.name}`)) throw new Error(`${name}'s migration ${each.name} is declared twice`);
    methods.set(`$${each.name}`, write("none", each.step));
    return each.name;
  });
  if (definition.migrate && migrations.length > 0) migrations.unshift("migrate");
  functions.set(name, { definition, methods, migrations });
  return { name };
}

/** One run of a method on one group. It reads its own writes, which take effect all together or not at all. */
export class Call {
  /** The name under which the function is deployed. */
  get function(): string {
    return host.input(functionField);
  }

  get group(): string {
    return host.input(groupField);
  }

  get caller(): Caller {
    return { kind: callerKinds[host.callerKind()]!, id: host.input(callerField) };
  }

  /** When the call began, in Unix milliseconds, as Date.now() also gives. */
  get now(): number {
    return host.now();
  }

  /** How many ticks of the repeating timer that makes this call were missed since its last call. */
  get skippedTicks(): number {
    return host.skippedTicks();
  }

  /** What `tagalong config set` has given a name, as far as this node has heard. */
  config<Value>(name: string): Value | undefined {
    return host.config(text(name)) as Value | undefined;
  }

  get<Value>(key: string): Value | undefined {
    return host.get(text(key)) as Value | undefined;
  }

  /** Stores a key, for good or for lifetimeMs. */
  put(key: string, value: unknown, lifetimeMs?: number): void {
    host.put(text(key), value, lifetime(lifetimeMs));
  }

  delete(key: string): void {
    host.delete(text(key));
  }

  /**
   * Changes a counter, and gives its new value. In a causal group concurrent adds sum. It fails on a value that is no integer.
   * A counter that has no end gets lifetimeMs; one that has an end keeps it.
   */
  add(key: string, n: number, lifetimeMs?: number): number {
    return host.add(text(key), exact(n), expiry(lifetimeMs));
  }

  /** Reads a counter. An absent one is zero. */
  count(key: string): number {
    return host.count(text(key));
  }

  /** Visits the values whose keys have a prefix, in the byte order of the keys' UTF-8. A key that is added meanwhile may or may not be visited. */
  scan<Value>(prefix: string, range: Range = {}): Generator<[key: string, value: Value]> {
    return entries(prefix, range, false);
  }

  /** Visits the counters whose keys have a prefix. */
  scanCounts(prefix: string, range: Range = {}): Generator<[key: string, count: number]> {
    return entries(prefix, range, true);
  }

  /** Gives the n greatest counters whose keys have a prefix, greatest first. Equal ones are in the order of their keys. */
  top(prefix: string, n: number): [key: string, count: number][] {
    return ranked(prefix, n, 1);
  }

  /** Gives the n least, least first. */
  bottom(prefix: string, n: number): [key: string, count: number][] {
    return ranked(prefix, n, -1);
  }

  /** Is top from a rank on, at the same cost. A rank below 1 counts as 1. */
  topFrom(prefix: string, rank: number, n: number): [key: string, count: number][] {
    return rankedFrom(prefix, rank, n, 1);
  }

  /** Is topFrom in the order of bottom. */
  bottomFrom(prefix: string, rank: number, n: number): [key: string, count: number][] {
    return rankedFrom(prefix, rank, n, -1);
  }

  /**
   * Gives the number of counters under a prefix that are greater than count. Given a key, equal ones count too if their keys come before it.
   * The key must begin with the prefix, but needn't exist. So the sum over several groups, plus one, is a player's place in all of them.
   */
  countAbove(prefix: string, count: number, key = ""): number {
    return host.countAhead(text(prefix), text(key), exact(count), false);
  }

  /** Is countAbove in the order of bottom. */
  countBelow(prefix: string, count: number, key = ""): number {
    return host.countAhead(text(prefix), text(key), exact(count), true);
  }

  /** Gives a key's place in the order of top, counting from 1, or 0 if the key is absent. The key must begin with the prefix. */
  rank(prefix: string, key: string): number {
    return host.rank(text(prefix), text(key), false);
  }

  /** Gives its place in the order of bottom. */
  rankFromBottom(prefix: string, key: string): number {
    return host.rank(text(prefix), text(key), true);
  }

  /**
   * Of the values whose keys have a prefix, gives those with a lat and a lon within so many metres of a place, nearest first.
   * It costs about as much as it returns, so give a limit wherever a crowd may gather.
   */
  near<Value>(prefix: string, { lat, lon }: { lat: number; lon: number }, metres: number, limit = Infinity): [key: string, value: Value][] {
    if (![lat, lon, metres].every(Number.isFinite)) throw new RangeError(`${lat}, ${lon} and ${metres} are not a place and a distance`);
    return limit >= 1 ? host.near(text(prefix), Math.round(lat * 1e9), Math.round(lon * 1e9), Math.round(metres * 1e3), +limit) : [];
  }

  /**
   * Has a write of another group called once this call has committed: exactly once, in the order sent, with no reply.
   * If that group has been deleted, ifGone gets the message back, as a Returned. It must be a write("none") of this function.
   */
  send(fn: string, group: string, method: string, argument?: unknown, options?: { ifGone: string }): void {
    host.send(text(fn), text(group), text(method), argument, options === undefined ? undefined : text(options.ifGone));
  }

  /** Has an HTTP request sent to an endpoint that the admin has named, once this call has committed: at least once, under one Idempotency-Key. */
  request(endpoint: string, parts: HttpRequest = {}): void {
    const { method = "", path = "", contentType = "", body = "", onResponse = "", context, giveUpMs, inOrder, ...others } = parts;
    const [stray] = Object.keys(others);
    if (stray) throw new TypeError(`a request has no ${stray}: use method, path, contentType, body, onResponse, context, giveUpMs, inOrder`);
    const lasts = lifetime(giveUpMs);
    if (lasts !== undefined && (lasts <= 0 || inOrder)) throw new RangeError("a request's giveUpMs must be above 0, and can't go with inOrder");
    const sent = typeof body === "string" ? wellFormed(body) : storable(body);
    host.request(text(endpoint), text(method), text(path), text(contentType), sent, text(onResponse), context, inOrder ? undefined : (lasts ?? 0));
  }

  /** Sets a durable timer that calls one of this group's writes once. It replaces any timer of the same name. */
  after(name: string, delayMs: number, method: string, argument?: unknown): void {
    host.setTimer(text(name), text(method), argument, this.now + duration(delayMs), 0);
  }

  /** Sets a timer that repeats until it is cancelled. */
  every(name: string, periodMs: number, method: string, argument?: unknown): void {
    host.setTimer(text(name), text(method), argument, this.now + duration(periodMs), Math.max(1, periodMs));
  }

  cancelTimer(name: string): void {
    host.cancelTimer(text(name));
  }
}

/** At most limit keys, none less than from. */
export interface Range {
  from?: string;
  limit?: number;
}

// The rest joins the above to the platform.

/** The runtime, which is linked to the engine. It reads and writes usual JSON itself, and leaves the rest to the functions that start gives it. */
interface Host {
  start(parse: (text: string) => unknown, json: (value: unknown) => string, storable: (value: unknown) => string, ...samples: unknown[]): void;
  /** The two replacers below call these for the parts that aren't plain. */
  setReplacers(forResult: Replacer, forStorage: Replacer): void;
  replaceResult: Replacer;
  replaceStored: Replacer;
  hasLongDigits(text: string): boolean;
  input(field: number): string;
  argument(): unknown;
  callerKind(): number;
  now(): number;
  skippedTicks(): number;
  config(name: string): unknown;
  random(): number;
  get(key: string): unknown;
  put(key: string, value: unknown, lifetimeMs: number | undefined): void;
  delete(key: string): void;
  add(key: string, n: number, expires: number): number;
  count(key: string): number;
  scan<Value>(prototype: object, prefix: string, from: string, limit: number, counts: boolean): Generator<[string, Value]>;
  /** A scan's method. */
  next: unknown;
  endScan(scan: unknown): void;
  top(prefix: string, n: number): [string, number][];
  topAfter(prefix: string, skip: number, n: number): [string, number][];
  countAhead(prefix: string, key: string, count: number, leastFirst: boolean): number;
  rank(prefix: string, key: string, leastFirst: boolean): number;
  near<Value>(prefix: string, lat: number, lon: number, radius: number, limit: number): [string, Value][];
  send(fn: string, group: string, method: string, argument: unknown, ifGone: string | undefined): void;
  /** With no lifetime it goes in order. Zero is for ever. */
  request(endpoint: string, method: string, path: string, contentType: string, body: string, onResponse: string, context: unknown, lifetimeMs?: number): void;
  setTimer(name: string, method: string, argument: unknown, at: number, period: number): void;
  cancelTimer(name: string): void;
  log(line: string): void;
  /** Runs the pending jobs, and throws the reason of a rejection that they leave unhandled. */
  settle(): void;
  result(value: unknown): void;
  fail(message: string): void;
  crash(message: string, trace: string): void;
}

type Replacer = (this: Record<string, unknown>, key: string, part: unknown) => unknown;

// Not an enum, which the compiler of a client that imports a function's type may refuse.
const [exportField, methodField, functionField, groupField, callerField] = [0, 1, 3, 4, 5];

const platform = globalThis as unknown as {
  __tagalong_host: Host;
  __tagalong_manifest(): void;
  __tagalong_call(): void;
  /** Where each line of the bundle came from: four hex digits for the index of a file, and six for a line of it. */
  __tagalong_origins: { files: string[]; places: string };
  console: object;
};

/** It is absent where a test imports a function's files. They can then declare methods, but not run them. */
const host = platform.__tagalong_host;

function refuseCopy(): never {
  const message = 'the script holds a second copy of the SDK: import it as "tagalong", and leave that out of any bundle of your own';
  host.fail(message); // even if the script catches this
  throw new Error(message);
}

const functions = new Map<string, { definition: Definition; methods: Map<string, Method>; migrations: string[] }>();
const callerKinds = ["admin", "player", "group", "timer"] as const;
const call = new Call();

const duration = (ms: number) => exact(Math.ceil(ms));

function lifetime(lifetimeMs?: number | null): number | undefined {
  if (lifetimeMs === undefined || lifetimeMs === null) return undefined;
  if (typeof lifetimeMs !== "number") throw new TypeError(`a lifetime must be a number, not ${typeof lifetimeMs}`);
  return duration(lifetimeMs);
}

function expiry(lifetimeMs?: number | null): number {
  const lasts = lifetime(lifetimeMs);
  return lasts === undefined ? 0 : Math.max(1, call.now + lasts);
}

// The engine has these, which are newer than the types in ES2023.
const lossless = JSON as unknown as {
  rawJSON(text: string): unknown;
  parse<Value>(text: string, revive?: (key: string, value: unknown, found: { source: string }) => unknown): Value;
};
const wellFormed = (text: string) => (text as unknown as { toWellFormed(): string }).toWellFormed();

function parse<Value>(text: string): Value {
  if (!host.hasLongDigits(text)) return lossless.parse(text, undefined); // not by the runtime again
  return lossless.parse(text, (_, value, { source }) =>
    typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(source) ? BigInt(source) : value,
  );
}

function exactly(part: unknown): unknown {
  if (typeof part === "bigint") return lossless.rawJSON(`${part}`);
  // A large number's digits alone would come back as a bigint.
  return typeof part === "number" && Number.isFinite(part) && Math.abs(part) > Number.MAX_SAFE_INTEGER ? lossless.rawJSON(part.toExponential()) : part;
}

const json = (value: unknown) => JSON.stringify(value, host.replaceResult) ?? "";

/** The classes whose contents JSON doesn't see. */
const opaque = "Map Set WeakMap WeakSet WeakRef ArrayBuffer SharedArrayBuffer DataView Iterator Promise RegExp Error".split(" ");
const opaqueClasses = opaque.map((name) => Reflect.get(globalThis, name));

/** Names the class of an object whose contents JSON doesn't see: one of those, or a collection or a built-in class that shows no field. */
function opaqueClass(part: object): string | undefined {
  const listed = opaque[opaqueClasses.findIndex((each) => part instanceof each)];
  if (listed || Array.isArray(part) || ArrayBuffer.isView(part) || part instanceof String) return listed;
  const hides = (Symbol.toStringTag in part || Symbol.iterator in part) && Object.keys(part).length === 0;
  return hides ? String(Reflect.get(part, Symbol.toStringTag) ?? part.constructor?.name) : undefined;
}

function unstorable(what: unknown, advice = ""): never {
  throw new TypeError(`${what} can't be stored or sent${advice}`);
}

function storablePart(this: Record<string, unknown>, key: string, found: unknown): unknown {
  const part = found instanceof Number ? found.valueOf() : found;
  switch (typeof part) {
    case "undefined": // a field that is left out reads back so
      return Array.isArray(this) ? unstorable("undefined in an array", ": use null") : part;
    case "function":
    case "symbol":
      return unstorable(`a ${typeof part}`);
    case "number":
      return Number.isFinite(part) ? exactly(part) : unstorable(part);
    case "object": {
      if (part === null) return this[key] instanceof Date ? unstorable("an invalid Date") : part;
      const kind = opaqueClass(part);
      return kind ? unstorable(`a value of the class ${kind}`, ": use an array, an object or a string") : part;
    }
    default:
      return exactly(part);
  }
}

function resultPart(_: string, part: unknown): unknown {
  if (part instanceof Promise) throw new TypeError("a handler's result can't be a promise, or hold one: there is nothing to wait for");
  if (iterators.some((each) => each.isPrototypeOf(part as object))) {
    throw new TypeError("a handler's result can't be a generator, a scan or another iterator, or hold one: spread it into an array");
  }
  return exactly(part);
}

/** Gives JSON that reads back as the value, or throws. */
const storable = (value: unknown): string => JSON.stringify(value, host.replaceStored) ?? unstorable("undefined");

function text(value: string): string {
  if (typeof value !== "string") throw new TypeError(`a key or name must be a string, not ${typeof value}`);
  return value;
}

function exact(n: number): number {
  if (!Number.isSafeInteger(n)) throw new RangeError(`${n} is not an integer that JavaScript holds exactly`);
  return n;
}

// A scan acts as a generator, at a fraction of the cost.
const scans = Object.setPrototypeOf(
  {
    next: host?.next,
    return(value: unknown) {
      host.endScan(this);
      return { value, done: true };
    },
    throw(error: unknown) {
      host.endScan(this);
      throw error;
    },
  },
  Object.getPrototypeOf(function* () {}).prototype,
);

function entries<Value>(prefix: string, { from = "", limit = Infinity }: Range, counts: boolean): Generator<[string, Value]> {
  return host.scan(scans, text(prefix), text(from), limit > 0 ? Math.ceil(limit) : 0, counts);
}

const ranked = (prefix: string, n: number, sign: number) => (n >= 1 ? host.top(text(prefix), sign * n) : []);
const rankedFrom = (prefix: string, rank: number, n: number, sign: number) => (n >= 1 ? host.topAfter(text(prefix), exact(rank) - 1, sign * n) : []);

// All iterators and generators inherit from these.
const iterators: object[] = [function* () {}, async function* () {}].map((each) => Object.getPrototypeOf(Object.getPrototypeOf(each).prototype));

function parseArgument(): unknown {
  try {
    return host.argument();
  } catch (error) {
    throw new Refusal(`bad argument: ${(error as Error).message}`);
  }
}

function checked(schema: Schema, argument: unknown): unknown {
  const verdict = settled(schema["~standard"].validate(argument));
  if (!verdict.issues) return verdict.value;
  const [most, { length }] = [3, verdict.issues];
  throw new Refusal(`bad argument: ${verdict.issues.slice(0, most).map(describeIssue).join("; ")}${length > most ? `; and ${length - most} more` : ""}`);
}

/** A schema may be async, and zod's turns so when a check throws. Nothing is slow here, so its jobs run at once. */
function settled(verdict: Verdict<unknown> | Promise<Verdict<unknown>>): Verdict<unknown> {
  if (!(verdict instanceof Promise)) return verdict;
  let outcome = (): Verdict<unknown> => raise(new Error("the method's schema waits for something that never comes"));
  verdict.then(
    (given) => (outcome = () => given),
    (reason) => (outcome = () => raise(reason)),
  );
  host.settle();
  return outcome();
}

function raise(reason: unknown): never {
  throw reason;
}

/**
 * Libraries such as zod prepare each part of a schema at its first few uses. Every call starts from one snapshot,
 * so each would pay for that again. See journal/decisions/functions/schemas.md.
 */
function warmUp(schema: Schema): void {
  let sample: unknown = {};
  attempt(() => (sample = skeleton(schema["~standard"].jsonSchema?.input({ target: "draft-07", libraryOptions: { unrepresentable: "any" } })) ?? {}));
  for (let i = 0; i < 3; i++) attempt(() => settled(schema["~standard"].validate(sample)));
}

/** Gives a value with all the objects and arrays of a JSON Schema, and null for the rest, so that few of the script's own checks run. */
function skeleton(shape: any): unknown {
  if (shape?.properties) return Object.fromEntries(Object.entries(shape.properties).map(([key, part]) => [key, skeleton(part)]));
  return shape?.items ? [shape.items].flat().map(skeleton) : shape?.anyOf ? skeleton(shape.anyOf[0]) : null;
}

function attempt(run: () => unknown): void {
  try {
    run();
  } catch {}
}

/** Names the field as a script would: items[2].count. */
function describeIssue({ message, path = [] }: Issue): string {
  let field = "";
  for (const step of path) {
    const key = typeof step === "object" ? step.key : step;
    field += typeof key === "number" ? `[${key}]` : field ? `.${String(key)}` : String(key);
  }
  return field ? `${field}: ${message}` : message;
}

function explain(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  if (error instanceof Refusal) return error.message;
  return `${error}\n${error.stack ?? ""}`.replace(/bundle\.js:(\d+):\d+/g, (place, line) => originOf(+line) ?? place);
}

function originOf(line: number): string | undefined {
  const { files, places } = platform.__tagalong_origins;
  const place = places.slice(10 * line - 10, 10 * line);
  const file = files[parseInt(place.slice(0, 4), 16)];
  return file ? `${file}:${parseInt(place.slice(4), 16)}` : undefined;
}

function serve(): void {
  try {
    const name = host.input(methodField);
    const method = functions.get(host.input(exportField))?.methods.get(name);
    if (!method) throw new Refusal(`there is no method ${name}`);
    const result = method.handle(call, method.schema ? checked(method.schema, parseArgument()) : parseArgument());
    if (result instanceof Promise) throw new TypeError("a handler can't be async: there is nothing to wait for");
    host.result(result);
    host.settle();
  } catch (error) {
    if (error instanceof Refusal) host.fail(error.message);
    else host.crash(String(error), explain(error));
  }
}

function declareAll(): void {
  const declare = ([name, { write, players }]: [string, Method]) => {
    const access = ["none", "own", "any"].indexOf(players);
    if (access < 0) throw new Error(`method ${name} must be declared by read or write, for "none", "own" or "any" players`);
    return [name, { write, access }];
  };
  const manifests = [...functions].map(([name, { definition, methods, migrations }]) => [
    name,
    {
      consistency: definition.consistency,
      bound_ns: Math.round((definition.boundMs ?? 0) * 1e6),
      deadline_ns: Math.round((definition.deadlineMs ?? 0) * 1e6),
      local_keys: definition.localKeys,
      local_writes: definition.localWrites,
      feed: definition.feed ? true : undefined,
      feed_readers: typeof definition.feed === "object" ? definition.feed?.complete : undefined,
      lifespan_ns: BigInt(Math.round((definition.lifespanMs ?? 0) * 1e6)), // a number past 2^53 would get an exponent
      attendance: definition.attendance && { watch: definition.attendance.watch, grace_ns: BigInt(Math.round((definition.attendance.graceMs ?? 0) * 1e6)) },
      migrations,
      methods: Object.fromEntries([...methods].map(declare)),
    },
  ]);
  const schemas = [...functions.values()].flatMap(({ methods }) => [...methods.values()].flatMap((method) => method.schema ?? []));
  new Set(schemas).forEach(warmUp);
  host.result(Object.fromEntries(manifests));
}

function describe(part: unknown): string {
  try {
    return typeof part === "object" && !(part instanceof Error) ? json(part) : explain(part);
  } catch (error) {
    return `[${error}]`; // such as a cycle, which is no cause to fail the call
  }
}

function log(...parts: unknown[]): void {
  host.log(parts.map(describe).join(" "));
}

if (host) {
  // Another copy may be of a release whose calls of the host meant something else.
  if (typeof host === "function") (host as typeof refuseCopy)(); // this is that copy
  platform.__tagalong_host = new Proxy(refuseCopy, { get: (own, key) => (Object.hasOwn(host, key) ? own : Reflect.get(own, key)) }) as unknown as Host;
  host.setReplacers(resultPart, storablePart);
  host.start(parse, json, storable, Symbol.iterator, [].values(), new Date(0), Symbol.toPrimitive, Symbol.toStringTag);
  platform.__tagalong_call = serve;
  platform.__tagalong_manifest = declareAll;
  platform.console = { log, debug: log, info: log, warn: log, error: log };
  Math.random = host.random; // the engine's own generator was seeded before the snapshot, and would repeat itself in every call
}

import { setTimeout } from "node:timers/promises";
import type { CallOptions, Client } from "@tagalong/client";
import { afterEach, describe, expect, test, vi } from "vitest";
import { type Attempt, attach, Entry } from "./entry.js";

const call = (client: Client, method: string, argument = "", options: CallOptions = {}, group = "g") =>
  client.group("f", group).call(method, Buffer.from(argument), { timeoutMs: 30_000, ...options });
const three = async () => [await Entry.start("a"), await Entry.start("b"), await Entry.start("c")] as const;
const serve = (attempt: Attempt) => attempt.answer("strict");

describe("a domain that is cut off", () => {
  /** Has a and b call c silent, and c say the same of them. They answer only the causal group. */
  async function cutDomain(others: (attempt: Attempt) => void) {
    const [a, b, c] = await three();
    const client = await attach([a, b, c]);
    for (const entry of [a, b]) {
      entry.script = (attempt) =>
        attempt.group === "causal" ? attempt.answer("causal", undefined, "seen") : others(attempt);
      entry.report("c", false);
      c.report(entry.name, false);
    }
    c.script = serve;
    return { a, b, c, client };
  }

  test("causal answers hold no call there", async () => {
    const { client } = await cutDomain(() => {});
    const chatter = setInterval(() => call(client, "get", "", {}, "causal").catch(() => {}), 5);
    await expect(call(client, "get").finally(() => clearInterval(chatter))).resolves.toMatchObject({ entry: "c" });
  });

  test.for(["no_quorum", "stale"])(
    "calls that get %s try every entry, though one says that it is back",
    async (code) => {
      const { a, c, client } = await cutDomain((attempt) => attempt.refuse(code));
      await call(client, "get");
      a.report("a", false);
      a.report("a", true);
      await call(client, "get", "", {}, "causal");
      await expect.poll(async () => (await call(client, "get")) && client.entry, { timeout: 30_000 }).toBe(c.name);
    },
  );

  test("a watch tries every entry", async () => {
    const { a, b, c, client } = await cutDomain((attempt) => attempt.refuse("no_quorum"));
    for (const { name } of [a, b]) c.report(name, true); // so that c alone is called silent
    const { value } = await client
      .group("f", "g")
      .watch("get", {}, { signal: AbortSignal.timeout(30_000) })
      .next();
    expect(value?.entry).toBe("c");
  });

  test("a watch leaves a silent entry that it has tried", async () => {
    const [a, b] = await three();
    const client = await attach([a, b]);
    b.script = (attempt) => (a.received.length === 0 ? attempt.refuse("no_quorum") : serve(attempt));
    b.report("a", false);
    await expect.poll(() => client.entry).toBe("b");
    const { value } = await client
      .group("f", "g")
      .watch("get", {}, { signal: AbortSignal.timeout(30_000) })
      .next();
    expect(value?.entry).toBe("b");
  });

  test("a causal group goes back to its site, though that is called silent", async () => {
    const [a, , c] = await three();
    const client = await attach([a, c]);
    a.script = (attempt) => attempt.answer("causal", undefined, "seen");
    c.script = (attempt) => attempt.refuse("session_behind");
    await call(client, "get");
    c.report("a", false);
    await expect.poll(() => client.entry).toBe("c");
    expect([(await call(client, "get")).entry, (await call(client, "get")).entry]).toEqual(["a", "a"]);
  });
});

describe("a slow link", () => {
  test.for(["argument", "result"])("carries a long %s in the end", async (what) => {
    const [a, b] = await three();
    const client = await attach([a, b]);
    for (const entry of [a, b]) {
      entry.script = async (attempt) => {
        entry.busy = true;
        entry.pieceMs = 280;
        if (what === "argument") await setTimeout(2500);
        attempt.answer("strict", undefined, "", "x".repeat(what === "result" ? 500_000 : 1));
      };
    }
    const { attempts } = await call(client, "put", what === "argument" ? "x".repeat(500_000) : "");
    // A busy machine may delay the first piece until the call has been hedged.
    expect(attempts).toBeLessThanOrEqual(what === "argument" ? 1 : 2);
  });

  test("carries a watch's long result, though the one before came at once", async () => {
    const [a, b] = await three();
    const client = await attach([a, b]);
    await expect.poll(() => b.count).toBe(1);
    const watch = client.group("f", "g").watch("get", Buffer.from("all"));
    const [first, attempt] = [watch.next(), await a.next("all")];
    attempt.answer("strict", undefined, "", "x".repeat(1_000_000));
    await first;
    a.busy = b.busy = true;
    a.pieceMs = 700;
    attempt.answer("strict", undefined, "", "y".repeat(1_000_000));
    expect((await watch.next()).done).toBe(false);
    expect([a.count, b.count]).toEqual([1, 1]);
  });

  test("is no long excuse for a second socket that dies", async () => {
    const [a] = await three();
    const client = await attach([a]);
    a.goSilent();
    // The calls go to a new socket when the first is dropped, and that dies with them.
    a.script = () => {
      a.goSilent();
      a.script = serve;
    };
    const calls = Array.from({ length: 20 }, (_, i) => call(client, "get", "", { timeoutMs: 60_000 }, `g${i}`));
    expect(await Promise.all(calls)).toHaveLength(20);
  });

  test.for(["strict", "causal"] as const)("settles a large %s write within what it carries", async (level) => {
    const [a] = await three();
    const client = await attach([a]);
    const [large, stop] = ["x".repeat(500_000), new AbortController()];
    await Promise.all([call(client, "put"), a.next("").then((start) => start.answer(level, "yes"))]);
    const old = call(client, "put", large, { signal: stop.signal }).catch(() => {});
    await a.next(large);
    stop.abort();
    await old;
    call(client, "put", "new").catch(() => {});
    const { timeoutMs } = await a.next(level === "strict" ? "" : large);
    expect(timeoutMs).toBeGreaterThan(level === "strict" ? 0 : 20_000);
  });
});

// A poor link would need a minute for a large message, and the test allows half of that.
describe.for([1, 2])("a change of address with %i entries", (count) => {
  const large = "x".repeat(1_000_000);

  async function connected() {
    const [a, b] = await three();
    const client = await attach(count > 1 ? [a, b] : [a]);
    await expect.poll(() => b.count).toBe(count - 1);
    for (const entry of [a, b]) entry.script = (attempt) => attempt.answer("strict", undefined, "", large);
    const changeAddress = () => {
      for (const entry of [a, b]) entry.goSilent();
      a.script = b.script = serve;
    };
    return { client, changeAddress };
  }

  test("is noticed under a large watch", async () => {
    const { client, changeAddress } = await connected();
    const watch = client.group("f", "g").watch("get", {}, { signal: AbortSignal.timeout(30_000) });
    await watch.next();
    changeAddress();
    expect((await watch.next()).done).toBe(false);
  });
});

test("one lost session fails one call", async () => {
  const [a] = await three();
  const client = await attach([a]);
  client.group("f", "g").addSession("lost");
  const calls = Promise.allSettled([call(client, "get"), call(client, "get")]);
  const both = [await a.next(""), await a.next("")];
  a.script = serve;
  for (const attempt of both) attempt.refuse("session_lost", { session: "rest" });
  expect((await calls).map(({ status }) => status)).toEqual(["rejected", "fulfilled"]);
});

describe("a phone", () => {
  afterEach(() => vi.restoreAllMocks());

  test("whose date is set asks for the time before it makes an ID", async () => {
    const [a] = await three();
    const client = await attach([a]);
    const now = Date.now;
    vi.spyOn(Date, "now").mockImplementation(() => now() + 3_600_000);
    a.script = serve;
    const { id } = await call(client, "put");
    expect(Number.parseInt(id.replace("-", "").slice(0, 12), 16) - now()).toBeLessThan(600_000);
  });

  test("whose token has ended renews it for a move and for a name", async () => {
    const [a] = await three();
    let valid = 1;
    const client = await attach([a], () => `${valid}`);
    const answer = { entries: [{ name: a.name, url: a.url }], names: ["minted"] };
    a.http = (token) => (token === `${valid}` ? answer : { code: "unauthenticated" });
    const expire = async () => {
      await setTimeout(1100); // the least time between two logins
      valid++;
    };
    await expire();
    await client.moveTo({ lat: 1, lon: 1 });
    await expire();
    expect(await client.names("f").next()).toBe("minted");
  });
});

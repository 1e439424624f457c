import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { Client, type ConnectOptions, type Group, TagalongError } from "@tagalong/client";
import { v7 } from "uuid";
import { afterEach, describe, expect, onTestFinished, test, vi } from "vitest";
import { useCluster } from "../../../internal/tools/webtest/cluster.js";
import { Relay } from "./relay.js";

const cluster = useCluster();
const patient = { timeoutMs: 60_000 };
// Edges in three domains, the first two across the city from each other.
const [here, there, spare] = ["n-e01", "n-e12", "n-e06"];

async function connect(options: Partial<ConnectOptions> = {}): Promise<Client> {
  const client = await Client.connect({ urls: [cluster.url], token: cluster.token, ...options });
  onTestFinished(async () => void (await client.close()));
  return client;
}

async function attachedAt(...entries: { name: string; url: string }[]): Promise<Client> {
  const client = await connect();
  client.setEntries(entries);
  await expect.poll(() => client.entry).toBe(entries[0]?.name);
  return client;
}

const attachedTo = (...names: string[]) => attachedAt(...names.map((name) => cluster.node(name)));

const add = (group: Group, n: number | bigint = 1) => group.call<{ count: number }>("add", { key: "k", n }, patient);
const count = async (group: Group) => (await group.call<{ count: number }>("count", { key: "k" }, patient)).value.count;

async function kvAt(consistency: string, client: Client): Promise<{ group: Group; name: string }> {
  const name = crypto.randomUUID();
  await cluster.admin("PUT", `groups/kv/${name}`, { consistency });
  return { group: client.group("kv", name), name };
}

/** Gives the counts that a watch has yielded so far. */
function watchCounts(group: Group): number[] {
  const seen: number[] = [];
  void (async () => {
    for await (const reply of group.watch<{ count: number }>("count", { key: "k" })) seen.push(reply.value.count);
  })();
  return seen;
}

describe("calls", () => {
  test("a reply carries the result and how it came about", async () => {
    const group = (await connect()).group("inventory", "Zoë/🏮 ..");
    const first = await group.call("grant", { item: "__proto__", n: 2n ** 62n + 1n }, patient);
    expect(first).toMatchObject({ consistency: "strict", saved: "yes", value: { count: 2n ** 62n + 1n } });
    const read = await group.call("list", undefined, patient);
    expect(read).toMatchObject({ saved: undefined, created: false });
    expect(read.version).toBeGreaterThanOrEqual(first.version);
    expect(new TextDecoder().decode(read.bytes)).toBe('{"items":{"__proto__":4611686018427387905}}');
  });

  test("minted names are new, and their groups are born without a lookup", async () => {
    const client = await attachedTo(here);
    const names = client.names("kv", "trade");
    const minted = await Promise.all([names.next(), names.next(), names.next()]);
    expect(new Set([...minted, await names.next()]).size).toBe(4);
    const reply = await add(client.group("kv", minted[0]));
    expect(reply.value.count).toBe(1);
    expect(reply.path).not.toContain("cold_route");
    await expect(client.names("absent").next()).rejects.toMatchObject({ code: "not_found" });
  });

  test("a repeat under the same ID counts once", async () => {
    const { group } = await kvAt("strict", await connect());
    const { id } = await add(group, 5);
    expect((await group.call("add", { key: "k", n: 5 }, { id, ...patient })).value).toEqual({ count: 5 });
    await expect(group.call("add", { key: "k", n: 6 }, { id, ...patient })).rejects.toMatchObject({
      code: "conflict",
      id,
    });
  });

  test("refusals are typed, and say that nothing was applied", async () => {
    const client = await connect({ token: await cluster.tokenFor("ann") });
    // With no standby there is no hedge, which would leave the outcome unknown while it is unanswered.
    client.setEntries([cluster.node(here)]);
    await expect.poll(() => client.entry).toBe(here);
    const own = client.group("inventory", "ann");
    for (const [code, call] of Object.entries({
      function_error: () => own.call("spend", { item: "gem", n: 1 }, patient),
      forbidden: () => client.group("inventory", "bob").call("list", {}, patient),
      not_found: () => own.call("juggle", {}, patient),
      too_large: () => own.call("list", new Uint8Array(3 << 20)),
      bad_request: () => own.call("\uD800"),
      cancelled: () => own.call("list", {}, { signal: AbortSignal.abort() }),
    })) {
      let error: TagalongError;
      do {
        error = await call().catch((error) => error);
        expect(error).toBeInstanceOf(TagalongError);
        expect(error.code).toBe(code);
      } while (code === "function_error" && error.applied === "unknown"); // a busy entry may itself ask the owner twice
      expect(error.applied).toBe("no");
    }
    await expect(own.watch("spend").next()).rejects.toMatchObject({ code: "bad_request" });
    expect(() => client.here("ann\uD800")).toThrow(TagalongError);
    expect(() => client.names("inventory\uD800")).toThrow(TagalongError);
  });

  test("connect names what is wrong", async () => {
    await expect(connect({ token: "wrong" })).rejects.toMatchObject({ code: "unauthenticated" });
    await expect(connect({ token: () => Promise.reject("login is down") })).rejects.toThrow("login is down");
    await expect(connect({ urls: ["localhost:80"] })).rejects.toThrow("not an http or https URL");
    await expect(connect({ position: { lat: Number.NaN, lon: 0 } })).rejects.toThrow("lat must be");
  });

  test("concurrent writes to a causal group are all seen at the next site", async () => {
    const client = await attachedTo(here);
    const { group } = await kvAt("causal", client);
    await Promise.all(Array.from({ length: 1000 }, () => add(group)));
    client.setEntries([cluster.node(there)]);
    await expect.poll(() => client.entry).toBe(there);
    expect(await count(group)).toBe(1000);
    expect(group.session()).not.toContain(",");
  });

  test("a session carries one client's past to another", async () => {
    const { group, name } = await kvAt("causal", await attachedTo(here));
    const other = (await attachedTo(there)).group("kv", name);
    for (let n = 1; n <= 10; n++) {
      await add(group);
      other.addSession(group.session());
      expect(await count(other)).toBe(n);
    }
  });

  test("a closed client lets its process end", async () => {
    const script = `import { Client } from "@tagalong/client";
      const client = await Client.connect({ urls: [process.env.URL], token: () => process.env.TOKEN });
      console.log((await client.group("kv", "exit").call("count", { key: "k" }, { timeoutMs: 60000 })).value.count);
      client.close();`;
    const env = { URL: cluster.url, TOKEN: cluster.token };
    const { stdout } = await promisify(execFile)(process.execPath, ["--input-type=module", "-e", script], { env });
    expect(stdout).toBe("0\n");
  });
});

describe("players", () => {
  afterEach(() => vi.useRealTimers());

  test("request IDs follow the cluster's clock, even if the device's is changed", async () => {
    const now = Date.now();
    vi.useFakeTimers({ toFake: ["Date"], now: now + 86_400_000 });
    const score = (await connect({ token: await cluster.tokenFor("cy") })).group("score", "clock");
    const { id } = await score.call("add", { n: 1 }, patient);
    expect(Math.abs(Number.parseInt(id.replace("-", "").slice(0, 12), 16) - now)).toBeLessThan(600_000);
    vi.setSystemTime(now + 2 * 86_400_000);
    expect((await score.call("add", { n: 1 }, patient)).value).toEqual({ total: 2 });
  });

  test("calls and watches outlive their tokens", async () => {
    const token = vi.fn(() => cluster.tokenFor("di", 3));
    const score = (await connect({ token })).group("score", "renewal");
    const watch = score.watch<{ total: number }>("get");
    await watch.next();
    let total = 0;
    while (token.mock.calls.length < 4) {
      expect((await score.call("add", { n: 1 }, patient)).value).toEqual({ total: ++total });
    }
    for await (const { value } of watch) if (value.total === total) return;
    expect.unreachable("the watch ended");
  });

  test("a traveller changes entry, and its group comes along", async () => {
    const client = await connect({ token: await cluster.tokenFor("ed"), position: cluster.node(here) });
    const bag = client.group("inventory", "ed");
    await expect.poll(async () => (await bag.call("list", {}, patient)).entry).toBe(here);
    await client.moveTo(cluster.node(there));
    await expect.poll(() => client.entry).toBe(there);
    const domainOfRun = async () => cluster.node((await bag.call("list", {}, patient)).node).domain;
    await expect.poll(domainOfRun).toBe(cluster.node(there).domain);
  });
});

describe("faults", () => {
  afterEach(() => cluster.settle());

  const faults = { kill: ["start", here], pause: ["resume", here], partition: ["heal"] };
  test.for(Object.entries(faults))("calls count once and a watch goes on through a %s", async ([fault, undo]) => {
    const client = await attachedTo(here, there, spare);
    const { group } = await kvAt("strict", client);
    const seen = watchCounts(group);
    let [calls, going] = [0, true];
    const players = Array.from({ length: 8 }, async () => {
      for (; going; calls++) await add(group);
    });
    const progress = () => expect.poll(() => calls).toBeGreaterThan(calls + 50);
    await progress();
    await cluster.run("fault", fault, here);
    await expect.poll(() => client.entry).toBe(there);
    await progress();
    await expect.poll(() => seen.at(-1)).toBeGreaterThan(calls);
    await cluster.run("fault", ...undo);
    await expect.poll(() => client.entry).toBe(here);
    going = false;
    await Promise.all(players);
    expect(await count(group)).toBe(calls);
    await expect.poll(() => seen.at(-1)).toBe(calls);
    expect(seen).toEqual([...new Set(seen)].sort((a, b) => a - b));
  });

  test("a call that a paused entry may hold is of unknown outcome, and its ID settles it", async () => {
    const { group } = await kvAt("strict", await attachedTo(here));
    await cluster.run("fault", "pause", here);
    const error = await group.call("add", { key: "k", n: 1 }, { timeoutMs: 300 }).catch((error) => error);
    await cluster.run("fault", "resume", here);
    expect(error).toMatchObject({ code: "timeout", applied: "unknown" });
    await group.call("add", { key: "k", n: 1 }, { id: error.id, ...patient });
    expect(await count(group)).toBe(1);
  });

  const together = {
    pause: [
      [here, "n-e02"],
      ["resume", here, "n-e02"],
    ],
    partition: [[`${here},n-e02`], ["heal"]],
  };
  test.for(["pause", "partition"] as const)("a spare takes over in a %s of both entry and standby", async (fault) => {
    const [victims = [], undo = []] = together[fault];
    const client = await attachedTo(here, "n-e02", there);
    const { group } = await kvAt("strict", client);
    await add(group);
    await cluster.run("fault", fault, ...victims);
    const reply = await add(group);
    await expect.poll(async () => (await add(group)) && client.entry).toBe(there);
    await cluster.run("fault", ...undo);
    expect(reply).toMatchObject({ entry: there, value: { count: 2 } });
  });

  test("a dead node among the URLs is passed over", async () => {
    await cluster.run("fault", "pause", here);
    const client = await connect({ urls: [cluster.node(here).url, `${cluster.node(there).url}/`] });
    await expect.poll(() => client.entry).toBe(there);
    await cluster.run("fault", "resume", here);
  });
});

describe("order", () => {
  afterEach(() => cluster.settle());
  const levels = ["strict", "bounded", "causal"];
  const held = async (group: Group) =>
    (await group.call<{ value: string }>("get", { key: "k" }, { id: v7(), ...patient })).value.value;

  test("streams of writes keep their order through moves and outages", async () => {
    const client = await attachedTo(here, spare);
    const streams = await Promise.all(
      levels.flatMap((level) => [false, true].map(async (ownIds) => ({ ownIds, ...(await kvAt(level, client)) }))),
    );
    // The n-th write swaps n-1 for n, so the key ends on the last number only if every write has run in its turn.
    const calls: Promise<unknown>[] = [];
    let sent = 0;
    const send = async () => {
      for (let i = 0; i < 40; i++, await setTimeout(5)) {
        const swap = { key: "k", old: sent ? `${sent}` : null, new: `${++sent}` };
        for (const { group, ownIds } of streams) {
          calls.push(group.call("cas", swap, { id: ownIds ? v7() : undefined, ...patient }));
        }
      }
    };
    for (const event of [
      () => {},
      () => client.setEntries([cluster.node(there), cluster.node(spare)]),
      () => Promise.all(streams.map(({ name }) => cluster.admin("POST", `groups/kv/${name}/move`, { to: here }))),
      () => cluster.run("fault", "pause", there),
      () => cluster.run("fault", "resume", there),
    ]) {
      await Promise.all([send(), event()]);
    }
    await Promise.all(calls);
    for (const { group } of streams) expect(await held(group)).toBe(`${sent}`);
  });

  test.for(levels)("%s writes in flight need no second attempt", async (level) => {
    const { group } = await kvAt(level, await attachedTo(here));
    const burst = () => Promise.all(Array.from({ length: 50 }, () => add(group)));
    await expect.poll(async () => (await burst()).every((reply) => reply.attempts === 1)).toBe(true);
  });

  test("refusals and reads hold up no write", async () => {
    const bag = (await attachedTo(here)).group("inventory", "refusals");
    const round = ["spend", "list", "grant", "spend"];
    const outcomes = Array.from({ length: 200 }, (_, i) =>
      bag.call(round[i % 4] as string, { item: "gem", n: 1 }, patient).then(
        () => "",
        (error) => error.code,
      ),
    );
    expect(await Promise.all(outcomes)).toEqual(outcomes.map((_, i) => (i % 4 ? "" : "function_error")));
  });

  test.for(levels)("a %s write that was given up doesn't land behind the next", async (level) => {
    const client = await attachedTo(here);
    const { group, name } = await kvAt(level, client);
    await group.call("put", { key: "k", value: "start" }, patient);
    await cluster.admin("POST", `groups/kv/${name}/move`, { to: there });
    await cluster.run("fault", "pause", here);
    const error = await group.call("put", { key: "k", value: "old" }, { timeoutMs: 50 }).catch((error) => error);
    client.setEntries([cluster.node(there)]);
    await group.call("put", { key: "k", value: "new" }, patient);
    await cluster.run("fault", "resume", here);
    await cluster.settle();
    // Whatever the paused entry held goes ahead of this.
    const witness = (await attachedTo(here)).group("kv", name);
    witness.addSession(group.session());
    await witness.call("put", { key: "other", value: "" }, patient);
    expect([error.applied, await held(witness)]).toEqual(["unknown", "new"]);
  });
});

describe("trust", () => {
  test("the admin token goes only to the given URLs", async () => {
    const door = await Relay.to(cluster.url);
    const client = await connect({ urls: [door.url], position: cluster.node(here) });
    await client.moveTo(cluster.node(there));
    const group = client.group("kv", "admin");
    expect(cluster.node((await add(group)).entry).kind).toBe("regional");
    door.leadTo("");
    await expect(group.call("count", { key: "k" }, { timeoutMs: 500 })).rejects.toMatchObject({ code: "unavailable" });
  });

  test("a redirect is an error, and is not followed", async () => {
    const target = await Relay.to(cluster.url);
    const front = createServer((request, response) => {
      response.writeHead(307, { Location: `${target.url}${request.url}` }).end();
    }).listen(0, "127.0.0.1");
    onTestFinished(() => void front.close());
    await once(front, "listening");
    const url = `http://127.0.0.1:${(front.address() as AddressInfo).port}`;
    await expect(connect({ urls: [url] })).rejects.toThrow(`redirects to ${target.url}`);
    const client = await connect();
    client.setEntries([{ url }]);
    // The socket is dialled again, so its first redirect has been dealt with.
    for (const _ of [1, 2]) await once(front, "request");
    expect(target.count).toBe(0);
  });
});

describe("recovery", () => {
  afterEach(() => cluster.settle());

  test("calls and watches outlast a change of address", async () => {
    const relays = await Promise.all([here, spare].map((name) => Relay.to(cluster.node(name).url)));
    const [caller, watcher] = [await connect(), await connect()];
    for (const client of [caller, watcher]) {
      client.setEntries(relays);
      await expect.poll(() => client.entry).toBe(here);
    }
    const { group, name } = await kvAt("strict", caller);
    const seen = watchCounts(watcher.group("kv", name));
    for (let want = 1; want <= 3; want++) {
      const began = performance.now();
      await add(group);
      await expect.poll(() => seen.at(-1), { interval: 10 }).toBe(want);
      console.log(`the call and the watch took ${Math.round(performance.now() - began)} ms`);
      await expect.poll(() => relays.map((relay) => relay.count >= 2 * want)).toEqual([true, true]);
      for (const relay of relays) relay.changeAddress();
    }
  });
});

describe("a restore", () => {
  const fresh = useCluster();

  test("leaves no watch or session in the old cluster's past", async () => {
    const door = await Relay.to(cluster.node(here).url);
    let token = cluster.token;
    const client = await connect({ urls: [door.url], token: () => token });
    const groups = await Promise.all(["strict", "bounded", "causal"].map(async (at) => (await kvAt(at, client)).group));
    const addToAll = (times: number) =>
      Promise.all(groups.flatMap((group) => Array.from({ length: times }, () => add(group))));
    await addToAll(3);
    const file = join(cluster.dir, "backup");
    await cluster.run("backup", file);
    groups.push(client.group("kv", "born-since"));
    await addToAll(20);
    const seen = groups.map(watchCounts);
    const shown = () => expect.poll(() => seen.map((counts) => counts.at(-1)));
    await shown().toEqual([23, 23, 23, 20]);

    await fresh.run("restore", file);
    token = fresh.token;
    door.leadTo(fresh.node(here).url);
    await shown().toEqual([3, 3, 3, 0]);
    for (const causal of groups.slice(2, 3)) {
      await expect(add(causal)).rejects.toMatchObject({ code: "session_lost", applied: "no" });
    }
    await addToAll(2);
    await shown().toEqual([5, 5, 5, 2]);
  });
});

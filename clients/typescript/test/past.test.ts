import { expect, test } from "vitest";
import { Past } from "../src/past.js";
import { attach, Entry } from "./entry.js";

test("a local write's session follows it back to a site that held it before", () => {
  const past = new Past({} as never, {} as never);
  const [a, b] = [{ silent: new Set() }, { silent: new Set() }];
  const answerAt = (connection: object, session: string) => {
    const [request, answer] = [
      { id: "write", session: past.session },
      { consistency: "causal", saved: "local", session },
    ];
    past.absorb(request as never, answer as never, {} as never, connection as never);
    return past.session;
  };
  expect([answerAt(a, "a1"), answerAt(a, "a2"), answerAt(b, "b1"), answerAt(a, "a3")]).toEqual([
    "a1",
    "a1",
    "b1",
    "a3",
  ]);
});

test("a watch is marked though a call heard of the loss first", async () => {
  const entry = await Entry.start("a");
  entry.script = (attempt) => {
    if (attempt.method === "put") attempt.refuse("session_lost", { level: "causal", session: "rest" });
    else attempt.answer("causal", undefined, "seen", String(entry.received.length));
  };
  const group = (await attach([entry])).group("f", "g");
  const isMarked = async (watch: ReturnType<typeof group.watch>) => (await watch.next()).value?.sessionLost;
  const watch = group.watch("get");
  expect(await isMarked(watch)).toBe(false);
  await expect(group.call("put")).rejects.toMatchObject({ code: "session_lost" });
  for (const marked of [true, false]) {
    entry.hangUp();
    expect(await isMarked(watch)).toBe(marked);
  }
  expect(await isMarked(group.watch("get"))).toBe(false);
});

test("flush names a write whose method has become a read", async () => {
  const entry = await Entry.start("a");
  entry.saves("local");
  const client = await attach([entry]);
  const { id } = await client.group("f", "g").call("put");
  entry.script = (attempt) => attempt.answer("causal", undefined, "read");
  await expect(client.flush()).rejects.toMatchObject({ applied: "unknown", detail: expect.stringContaining(id) });
});

test("no copy may answer a kept write as a read", async () => {
  const entry = await Entry.start("a");
  entry.saves("local");
  const client = await attach([entry]);
  await client.group("f", "g").call("put");
  entry.saves("yes");
  await client.flush();
  expect([entry.received[0]?.fresh, entry.received.at(-1)?.fresh]).toEqual([true, false]);
});

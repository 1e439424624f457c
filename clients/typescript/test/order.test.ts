import type { CallOptions, Client } from "@tagalong/client";
import { v7 } from "uuid";
import { describe, expect, test } from "vitest";
import { attach, Entry } from "./entry.js";

const call = (client: Client, method: string, argument: string, options: CallOptions = {}, group = "g") =>
  client.group("f", group).call(method, Buffer.from(argument), { timeoutMs: 60_000, ...options });
const put = (client: Client, argument: string, options?: CallOptions) => call(client, "put", argument, options);

describe("settling", () => {
  /** Gives a client whose call of "mine" has failed with an unknown outcome. */
  async function doubted(level: "strict" | "causal") {
    const a = await Entry.start("a");
    const client = await attach([a]);
    await Promise.all([put(client, "start"), a.next("start").then((start) => start.answer(level, "yes", "seen"))]);
    const stop = new AbortController();
    const old = call(client, "mine", "old", { signal: stop.signal }).catch(() => {});
    const { id } = await a.next("old");
    stop.abort();
    await old;
    return { a, client, id };
  }

  test("a repeat is never said not to be applied", async () => {
    const a = await Entry.start("a");
    const client = await attach([a]);
    for (const [code, applied] of Object.entries({ forbidden: "unknown", function_error: "unknown", conflict: "no" })) {
      a.script = (attempt) => attempt.refuse(code);
      await expect(put(client, "", { id: v7() })).rejects.toMatchObject({ code, applied });
    }
    expect(a.received).toHaveLength(3);
  });

  test.for(["session_lost", "forbidden", "not_found"])(
    "a write that gets %s when sent again is called off",
    async (code) => {
      const { a, client, id } = await doubted("causal");
      const later = put(client, "new");
      (await a.next("old")).refuse(code);
      const [method, argument] = code === "session_lost" ? ["mine", "old"] : ["put", ""];
      const off = await a.next(argument);
      expect([off, a.received.length]).toMatchObject([{ id, method, session: "", givenUp: 2 }, 4]);
      off.answer("causal");
      (await a.next("new")).answer("causal", "yes");
      await later;
    },
  );

  test("a barred call-off fails only the write that lent its method", async () => {
    const { a, client, id } = await doubted("strict");
    const barred = put(client, "barred");
    (await a.next("")).refuse("forbidden");
    await expect(barred).rejects.toMatchObject({ code: "forbidden", applied: "no" });
    const later = put(client, "new");
    const off = await a.next("");
    off.refuse("conflict"); // it has run
    (await a.next("new")).answer("strict", "yes");
    expect([off.id, (await later).saved]).toEqual([id, "yes"]);
  });

  test("a write that waits in vain is not given another call's refusal", async () => {
    const { a, client } = await doubted("strict");
    put(client, "unanswered").catch(() => {});
    (await a.next("")).refuse("conflict");
    await a.next("unanswered");
    a.script = (attempt) => attempt.argument === "waiting" && attempt.refuse("out_of_turn");
    await expect(put(client, "waiting", { timeoutMs: 300 })).rejects.toMatchObject({ code: "timeout" });
  });

  test("only a method that is not known to write is sent as unsure", async () => {
    const a = await Entry.start("a");
    const client = await attach([a]);
    a.script = (attempt) => (attempt.unsure ? attempt.refuse("out_of_turn") : attempt.answer("causal", "yes"));
    expect([(await put(client, "")).attempts, (await put(client, "")).attempts]).toEqual([2, 1]);
  });

  test("the lost attempt of a write that is answered as a read is called off", async () => {
    const a = await Entry.start("a");
    const client = await attach([a]);
    a.saves("yes");
    for (const method of ["put", "mine"]) await call(client, method, "start");
    a.script = undefined;
    const turned = put(client, "turned");
    (await a.next("turned")).refuse("timeout", { maybe: true });
    (await a.next("turned")).answer("causal");
    const { id } = await turned;
    call(client, "mine", "new").catch(() => {});
    expect(await a.next("")).toMatchObject({ id, givenUp: 2, method: "mine" });
  });
});

test("a refusal's token joins the session", async () => {
  const a = await Entry.start("a");
  const client = await attach([a]);
  const group = client.group("f", "g");
  a.script = (attempt) => attempt.refuse("function_error", { level: "causal", session: `after-${attempt.method}` });
  await expect(put(client, "")).rejects.toMatchObject({ code: "function_error" });
  expect(group.session()).toBe("after-put");
  await expect(group.watch("get").next()).rejects.toMatchObject({ code: "function_error" });
  expect(group.session()).toBe("after-get");
});

test("a causal watch is held to what the client has seen elsewhere", async () => {
  const [a, b] = [await Entry.start("a"), await Entry.start("b")];
  const client = await attach([a, b]);
  const group = client.group("f", "g");
  const watch = group.watch("get", Buffer.from("watch"));
  await Promise.all([watch.next(), a.next("watch").then((first) => first.answer("causal", undefined, "a0"))]);
  const watchedWith = (token: string) =>
    expect
      .poll(
        () => [...a.received, ...b.received].some((got) => got.argument === "watch" && got.session.includes(token)),
        { timeout: 30_000 },
      )
      .toBe(true);
  b.script = (attempt) => attempt.argument === "1" && attempt.answer("causal", "yes", "b1");
  await Promise.all([put(client, "1"), a.next("1").then((write) => write.refuse("overloaded"))]);
  await watchedWith("b1");
  for (const got of [...a.received, ...b.received]) if (got.argument === "watch") got.answer("causal", undefined, "b1");
  group.addSession("added");
  await watchedWith("added");
});

test("a request ID that would arrive as another is refused", async () => {
  const a = await Entry.start("a");
  const client = await attach([a]);
  a.saves("yes");
  await expect(put(client, "", { id: "😀".slice(0, 1) })).rejects.toMatchObject({ code: "bad_request" });
  await put(client, "", { id: " 😀 " });
  expect(a.received.map(({ id }) => id)).toEqual([" 😀 "]);
});

test("null is an argument", async () => {
  const a = await Entry.start("a");
  const group = (await attach([a])).group("f", "g");
  a.script = (attempt) => attempt.answer("strict", "yes");
  await group.call("put", null);
  await group.call("put");
  expect(a.received.map(({ argument }) => argument)).toEqual(["null", "{}"]);
});

test("added sessions are held once each, and no more of them than a call can carry", async () => {
  const group = (await attach([await Entry.start("a")])).group("f", "g");
  for (const session of ["one", "two,one", "one,two,three"]) group.addSession(session);
  expect(group.session()).toBe("one,two,three");
  expect(() => group.addSession("x".repeat(1 << 20))).toThrow("too_large");
  expect(group.session()).toBe("one,two,three");
});

// Calls under their caller's IDs are all named by the next, which can name only so many.
test.for([
  [64, () => undefined],
  [33, v7],
] as const)("%i given-up calls hold up no method that is new", async ([held, id]) => {
  const a = await Entry.start("a");
  const client = await attach([a]);
  a.script = (attempt) => attempt.answer("strict");
  await call(client, "get", "");
  for (let i = 0; i < 70; i++) {
    const stop = new AbortController();
    a.script = () => stop.abort();
    await put(client, "old", { id: id(), signal: stop.signal, timeoutMs: 10_000 }).catch(() => {});
  }
  const ended = new Set<string>();
  a.script = (attempt) => {
    if (attempt.method === "look") attempt.answer("strict");
    else if (attempt.asRead || attempt.after.some((id) => !ended.has(id))) attempt.refuse("out_of_turn");
    else if (attempt.givenUp && ended.add(attempt.id)) attempt.answer("strict");
    else attempt.answer("strict", "yes");
  };
  await call(client, "look", "");
  expect([(await call(client, "mine", "new")).saved, ended.size]).toEqual(["yes", held]);
});

test("a watch is answered though sessions are added faster than that", async () => {
  const a = await Entry.start("a");
  const group = (await attach([a])).group("f", "g");
  a.script = (attempt) => {
    if (a.received.length <= 100) group.addSession(`added${a.received.length}`); // each answer is overtaken
    attempt.answer("causal");
  };
  await group.watch("get").next();
  expect(a.received.length).toBe(2);
  await expect.poll(() => a.received.at(-1)?.session, { timeout: 30_000 }).toContain("added100");
});

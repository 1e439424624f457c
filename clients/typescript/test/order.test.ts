import type { CallOptions, Client } from "@tagalong/client";
import { v7 } from "uuid";
import { describe, expect, test } from "vitest";
import { attach, Entry } from "./entry.js";

const call = (client: Client, method: string, argument: string, options: CallOptions = {}, group = "g") =>
  client.group("f", group).call(method, Buffer.from(argument), { timeoutMs: 60_000, ...options });
const put = (client: Client, argument: string, options?: CallOptions) => call(client, "put", argument, options);

describe("kept writes", () => {
  test("a local write is not sent ahead of an earlier one", async () => {
    const [a, b] = [await Entry.start("a"), await Entry.start("b")];
    const client = await attach([a]);
    b.saves("yes");
    const writes = [put(client, "1"), put(client, "2")];
    (await a.next("2")).answer("causal", "local", "a2");
    // Answers come in order, so that one has been heard when this one has.
    await Promise.all([call(client, "get", "", {}, "other"), a.next("").then((read) => read.answer("strict"))]);
    client.setEntries([b]);
    a.stop();
    await Promise.all(writes);
    await client.flush();
    expect(b.received.find(({ after }) => after.length === 0)).toMatchObject({ argument: "1", session: "" });
  });

  test("a kept write follows one that was saved beside it", async () => {
    const [a, b] = [await Entry.start("a"), await Entry.start("b")];
    const client = await attach([a]);
    b.saves("yes");
    const writes = [put(client, "1"), put(client, "2")];
    const [one, two] = [await a.next("1"), await a.next("2")];
    one.answer("causal", "yes", "a1");
    two.answer("causal", "local", "a2");
    await Promise.all(writes);
    client.setEntries([b]);
    a.stop();
    await client.flush();
    expect(b.received[0]?.session).toBe("a1,~a2");
  });

  test.for(["flush", "close"] as const)("%s names every write that may be lost", async (way) => {
    const a = await Entry.start("a");
    const client = await attach([a]);
    a.saves("local");
    const replies = [await put(client, "1"), await put(client, "2"), await call(client, "put", "3", {}, "other")];
    a.script = (attempt) => attempt.refuse("function_error");
    const error = way === "flush" ? await client.flush().catch((error) => error) : (await client.close()).refusal;
    for (const { id } of replies) expect(error.detail).toContain(id);
  });
});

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
      const off = await a.next("");
      expect([off, a.received.length]).toMatchObject([{ id, method: "put", session: "", givenUp: 2 }, 4]);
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

  test("the lost attempt of a first read is called off", async () => {
    const a = await Entry.start("a");
    const client = await attach([a]);
    const read = call(client, "get", "read");
    (await a.next("read")).refuse("timeout", { maybe: true });
    (await a.next("read")).answer("strict");
    const { id } = await read;
    put(client, "new").catch(() => {});
    const write = await a.next("new");
    expect(write.after).toEqual([id]);
    write.refuse("out_of_turn");
    expect(await a.next("")).toMatchObject({ id, givenUp: 2 });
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

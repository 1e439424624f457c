import { expect, test } from "vitest";
import { attach, Entry } from "./entry.js";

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

import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { Client, type Group } from "@tagalong/client";
import { expect, onTestFinished, test } from "vitest";
import { WebSocketServer } from "ws";
import { useCluster } from "../../../internal/tools/webtest/cluster.js";

const cluster = useCluster();

// Records here are short enough for one-byte lengths.
const record = (type: number, ...body: number[]) => Uint8Array.of(type, body.length, ...body);
const text = (s: string) => [s.length, ...Buffer.from(s)];

interface Attempt {
  readonly fresh: boolean;
  readonly asRead: boolean;
  answer(saved: boolean): void;
  refuse(code: string, maybeApplied?: boolean): void;
}

/** Attaches a client to an entry whose answers the test gives. */
async function scripted(): Promise<{ group: Group; next(): Promise<Attempt> }> {
  const attempts: Attempt[] = [];
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 }).on("connection", (socket) => {
    socket.send(record(129, ...text("scripted"), 1, 0));
    socket.on("message", (message: Buffer) => {
      const [type, , tag = 0] = message;
      if (type === 7) socket.send(record(133, tag, 1));
      if (type !== 2) return;
      attempts.push({
        fresh: message[message.indexOf("mark") + "mark".length] === 1,
        asRead: message.at(-1) === 1 && message.at(-2) === 0,
        answer: (saved) => socket.send(record(130, tag, 2, Number(saved), 0, 0, 1, 1, 1, 0, 0, 0)),
        refuse: (code, maybe) => socket.send(record(131, tag, Number(!!maybe), ...text(code), 0, 0, 0, 0, 0, 0, 0)),
      });
    });
  });
  await once(server, "listening");
  const client = await Client.connect({ urls: [cluster.url], token: cluster.token });
  onTestFinished(async () => {
    await client.close();
    server.close();
  });
  client.setEntries([{ name: "scripted", url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` }]);
  await expect.poll(() => client.entry).toBe("scripted");
  const next = async () => {
    await expect.poll(() => attempts.length).toBeGreaterThan(0);
    return attempts.shift() as Attempt;
  };
  return { group: client.group("kv", "g"), next };
}

const call = (group: Group, method: string) => group.call(method, Buffer.from("mark"), { timeoutMs: 30_000 });

test("no copy may answer the repeat of a call that may have written", async () => {
  const { group, next } = await scripted();
  for (const known of [false, true]) {
    const reply = call(group, "get");
    const first = await next();
    first.refuse("timeout", true);
    const second = await next();
    expect([first.fresh, second.fresh, second.asRead]).toEqual([true, known, known]);
    second.answer(false);
    await reply;
  }
});

test.each([false, true])("a read that has become a write keeps its order (passed: %s)", async (passed) => {
  const { group, next } = await scripted();
  await Promise.all([call(group, "get"), next().then((attempt) => attempt.answer(false))]);
  const reply = call(group, "get");
  const asRead = await next();
  if (passed) await Promise.all([call(group, "put"), next().then((attempt) => attempt.answer(true))]);
  asRead.refuse("out_of_turn");
  if (passed) return expect(reply).rejects.toMatchObject({ code: "out_of_turn", applied: "no" });
  const asWrite = await next();
  asWrite.answer(true);
  expect([asRead.asRead, asWrite.asRead, (await reply).saved]).toEqual([true, false, "yes"]);
});

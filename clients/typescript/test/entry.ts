import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout } from "node:timers/promises";
import { Client, type ConnectOptions } from "@tagalong/client";
import { expect, onTestFinished } from "vitest";
import { type WebSocket, WebSocketServer } from "ws";
import { record } from "../src/records.js";

const levels = ["", "strict", "bounded", "causal"] as const;
type Level = (typeof levels)[number];

/** A call or a watch that has reached a scripted entry. */
export interface Attempt {
  readonly group: string;
  readonly method: string;
  readonly id: string;
  readonly session: string;
  readonly argument: string;
  readonly timeoutMs: number;
  readonly fresh: boolean;
  readonly asRead: boolean;
  readonly unsure: boolean;
  readonly givenUp: number;
  readonly after: readonly string[];
  answer(level: Level, saved?: "yes" | "local", session?: string, result?: string): void;
  refuse(code: string, more?: { maybe?: boolean; level?: Level; session?: string }): void;
}

/** An entry whose answers a test gives. */
export class Entry {
  url = "";
  readonly received: Attempt[] = [];
  /** Connections so far. */
  count = 0;
  /** It sends no Pong, as if that were behind a long message. */
  busy = false;
  /** Unless zero, it sends a long answer in ten pieces, this far apart. */
  pieceMs = 0;
  /** Answers attempts as they come. Without it, they wait for `next`. */
  script: ((attempt: Attempt) => void) | undefined;
  /** Answers a request over plain HTTP. */
  http: (token: string) => object = () => ({ entries: [{ name: this.name, url: this.url }] });
  readonly #silent = new Set<string>();
  readonly #held: Attempt[] = [];
  readonly #web = createServer((request, response) => {
    response.end(JSON.stringify(this.http(request.headers.authorization?.slice("Bearer ".length) ?? "")));
  });
  readonly #sockets = new WebSocketServer({ server: this.#web });

  private constructor(readonly name: string) {}

  static async start(name: string): Promise<Entry> {
    const entry = new Entry(name);
    const now = () => Math.round(performance.timeOrigin + performance.now());
    entry.#sockets.on("connection", (socket) => {
      entry.count++;
      socket.on("error", () => {}).send(record(129, name, now(), 0));
      for (const node of entry.#silent) socket.send(record(132, node, 0));
      socket.on("message", (message: Buffer) => {
        const fields = new Fields(message);
        const [type, , tag] = [fields.number(), fields.number(), fields.number()];
        if (type === 7 && !entry.busy) socket.send(record(133, tag, now()));
        if (type === 2 || type === 3)
          entry.#take(readAttempt(fields, tag, name, (answer) => entry.#send(socket, answer)));
      });
    });
    await once(entry.#web.listen(0, "127.0.0.1"), "listening");
    entry.url = `http://127.0.0.1:${(entry.#web.address() as AddressInfo).port}`;
    onTestFinished(() => entry.stop());
    return entry;
  }

  /** Takes the first waiting attempt with an argument. */
  async next(argument: string): Promise<Attempt> {
    const index = () => this.#held.findIndex((attempt) => attempt.argument === argument);
    await expect.poll(index, { interval: 5, timeout: 30_000 }).toBeGreaterThanOrEqual(0);
    return this.#held.splice(index(), 1)[0] as Attempt;
  }

  /** Answers every attempt as a causal site would. */
  saves(saved: "yes" | "local"): void {
    this.script = (attempt) => attempt.answer("causal", saved, this.name + attempt.argument);
  }

  report(node: string, up: boolean): void {
    if (up) this.#silent.delete(node);
    else this.#silent.add(node);
    for (const socket of this.#sockets.clients) socket.send(record(132, node, Number(up)));
  }

  /** Has the open sockets hear and say nothing more, as after a change of address. */
  goSilent(): void {
    for (const socket of this.#sockets.clients) socket.removeAllListeners("message");
  }

  hangUp(): void {
    for (const socket of this.#sockets.clients) socket.terminate();
  }

  stop(): void {
    this.hangUp();
    this.#web.close().closeAllConnections();
  }

  async #send(socket: WebSocket, answer: Uint8Array): Promise<void> {
    const size = this.pieceMs > 0 && answer.length > 4096 ? Math.ceil(answer.length / 10) : answer.length;
    for (let at = 0; at < answer.length; at += size) {
      if (at > 0) await setTimeout(this.pieceMs);
      socket.send(answer.subarray(at, at + size));
    }
  }

  #take(attempt: Attempt): void {
    this.received.push(attempt);
    if (this.script) this.script(attempt);
    else this.#held.push(attempt);
  }
}

/** Gives a client whose entries are these, best first. */
export async function attach(entries: [Entry, ...Entry[]], token: ConnectOptions["token"] = "token"): Promise<Client> {
  const client = await Client.connect({ urls: [entries[0].url], token });
  onTestFinished(async () => void (await client.close()));
  client.setEntries(entries.map(({ name, url }) => ({ name, url })));
  await expect.poll(() => client.entry).toBe(entries[0].name);
  return client;
}

class Fields {
  #at = 0;

  constructor(private readonly data: Buffer) {}

  number(): number {
    const byte = this.data[this.#at++] ?? 0;
    return byte < 128 ? byte : byte - 128 + 128 * this.number();
  }

  text(): string {
    const length = this.number();
    this.#at += length;
    return this.data.toString("utf8", this.#at - length, this.#at);
  }
}

function readAttempt(f: Fields, tag: number, node: string, send: (answer: Uint8Array) => void): Attempt {
  const [timeoutMs, , group, method] = [f.number(), f.text(), f.text(), f.text()];
  const [id, session, argument] = [f.text(), f.text(), f.text()];
  const [fresh, , , nonce, flag, givenUp] = [f.number(), f.number(), f.number(), f.number(), f.number(), f.number()];
  const after = Array.from({ length: f.number() }, () => [f.text(), f.number()][0] as string);
  return {
    ...{ group, method, id, session, argument, timeoutMs, givenUp, after },
    fresh: fresh === 1,
    asRead: nonce === 0 && flag === 1,
    unsure: (flag & 2) !== 0,
    answer: (level, saved, token = "", result = node) =>
      send(
        record(
          130,
          tag,
          levels.indexOf(level),
          [undefined, "yes", "local"].indexOf(saved),
          0,
          0,
          1,
          1,
          1,
          node,
          token,
          result,
        ),
      ),
    refuse: (code, { maybe, level = "", session = "" } = {}) =>
      send(record(131, tag, Number(!!maybe), code, "scripted", session, node, levels.indexOf(level), 0, 0, 0)),
  };
}

// Lets the conformance suite drive the client: see docs/internals/conformance.md.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, TagalongError } from "@tagalong/client";

/** @type {Client} */
let client;
/** @type {Map<string, AbortController>} */
const watches = new Map();

/** @param {unknown[]} fields */
const print = (...fields) => process.stdout.write(`${fields.join("\t")}\n`);

/** @type {(tag: string, verb: string, operands: string[]) => Promise<string[]>} */
async function obey(tag, verb, operands) {
  const [first = "", second = "", third = "", argument = "", timeoutMs = "", id = ""] = operands;
  const group = () => client.group(first, second);
  switch (verb) {
    case "connect":
      client = await Client.connect({ token: () => readFileSync(first, "utf8"), urls: operands.slice(1) });
      break;
    case "entries":
      client.setEntries(operands.map((pair) => pair.split("=")).map(([name = "", url = ""]) => ({ name, url })));
      break;
    case "move":
      await client.moveTo({ lat: Number(first), lon: Number(second) });
      break;
    case "entry":
      return [client.entry ?? ""];
    case "here":
      client.here(first);
      break;
    case "follow":
      group().follow();
      break;
    case "give-up-when-behind":
      group().giveUpWhenBehind();
      break;
    case "call": {
      const reply = await group().call(third, Buffer.from(argument), { timeoutMs: Number(timeoutMs), id });
      return [Buffer.from(reply.bytes).toString(), reply.entry, reply.saved ?? "none", reply.id];
    }
    case "watch": {
      const stop = new AbortController();
      watches.set(tag, stop);
      for await (const reply of group().watch(third, Buffer.from(argument), {
        signal: stop.signal,
        cursor: operands[4],
      })) {
        print(tag, "result", Buffer.from(reply.bytes), reply.entry, reply.sessionLost);
      }
      break;
    }
    case "stop":
      watches.get(first)?.abort();
      break;
    case "session":
      return [group().session()];
    case "add-session":
      group().addSession(third);
      break;
    case "name":
      return [await client.names(first, second).next()];
    case "flush":
      await client.flush();
      break;
    case "close":
      return (await client.close()).unsaved.flatMap((left) => [left.function, left.group, left.method, left.session]);
    default:
      throw new Error(`there is no command ${verb}`);
  }
  return [];
}

for await (const line of createInterface({ input: process.stdin })) {
  const [tag = "", verb = "", ...operands] = line.split("\t");
  obey(tag, verb, operands).then(
    (fields) => print(tag, "ok", ...fields),
    (error) => {
      if (!(error instanceof TagalongError)) throw error;
      print(tag, "error", error.code, error.applied, error.id, error.detail.replaceAll("\n", " "));
    },
  );
}
process.exit();

// Copies the satchels' feed into PostgreSQL, for as long as it runs. A change that comes again hits a unique index, and is dropped.
// The feed keeps each change until this has acknowledged it. If some are missing all the same, it stops, unless it is run with --accept-gap.

import { readFile } from "node:fs/promises";
import { setTimeout } from "node:timers/promises";
import { ask, db } from "./connect.js";

/** @param {string | {base64: string} | undefined} text */
function bytes(text) {
  if (text === undefined) return null;
  return typeof text === "string" ? Buffer.from(text) : Buffer.from(text.base64, "base64");
}

/**
 * @param {string} table
 * @param {string} types of its columns
 * @param {unknown[][]} rows
 */
async function insert(table, types, rows) {
  const columns = types.split(" ").map((type, i) => `$${i + 1}::${type}[]`);
  const values = columns.map((_, i) => rows.map((row) => row[i]));
  await db.query(`insert into ${table} select * from unnest(${columns}) on conflict do nothing`, values);
}

/**
 * Gives nothing if the request is worth making again.
 * @param {string} method
 * @param {string} path
 * @param {unknown} [request]
 */
async function attempt(method, path, request) {
  const { status, body } = await ask(method, `functions/inventory/${path}`, request).catch((error) => ({
    status: 503,
    body: { detail: error.message },
  }));
  if (status === 200) return body;
  if (status < 500 && status !== 429) throw new Error(body.detail);
  console.warn(body.detail);
}

await db.query(await readFile(new URL("schema.sql", import.meta.url), "utf8"));
await db.query("insert into progress select '' where not exists (select from progress)");
let [{ cursor }] = (await db.query("select cursor from progress")).rows;

const acceptsGap = process.argv.includes("--accept-gap");
let acknowledged = { cursor: "", at: 0 };

for (;;) {
  const page = await attempt("GET", `changes?cursor=${cursor}&accept_gap=${acceptsGap}`);
  if (!page) {
    await setTimeout(1000);
    continue;
  }
  if (page.gap) console.warn("The feed has dropped changes that the warehouse lacks.");

  const changes = [];
  const writes = [];
  for (const c of page.changes) {
    const player = bytes(c.group);
    const marks = [!!c.gap, !!c.reset, !!c.partial, !!c.staged];
    changes.push([player, c.version, c.time, c.method, bytes(c.caller), c.function_version, ...marks]);
    for (const k of c.keys)
      writes.push([player, c.version, bytes(k.key), bytes(k.value), k.count, k.expires, !!k.deleted]);
  }
  if (page.cursor !== cursor) {
    await db.query("begin");
    await insert("changes", "bytea bigint timestamptz text bytea bigint boolean boolean boolean boolean", changes);
    await insert("writes", "bytea bigint bytea bytea bigint timestamptz boolean", writes);
    await db.query("update progress set cursor = $1", [page.cursor]);
    await db.query("commit");
    cursor = page.cursor;
  }
  if (cursor !== acknowledged.cursor && performance.now() - acknowledged.at >= 1000) {
    const stored = await attempt("POST", "feed/readers/warehouse/ack", { cursor });
    acknowledged = { cursor: stored ? cursor : acknowledged.cursor, at: performance.now() };
  }
  if (!page.more) await setTimeout(100);
}

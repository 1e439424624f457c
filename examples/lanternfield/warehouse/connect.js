// The cluster is at $TAGALONG_URL, with the admin token in $TAGALONG_TOKEN. PostgreSQL is found by $PGHOST and its like.

import { parse, stringify } from "lossless-json";
import pg from "pg";

export const db = new pg.Client();
await db.connect();

/**
 * Makes a request. Numbers come as BigInts, since a count may need all 64 bits.
 * @param {string} method
 * @param {string} path
 * @param {unknown} [body]
 * @returns {Promise<{status: number, body: any}>}
 */
export async function ask(method, path, body) {
  const response = await fetch(`${process.env.TAGALONG_URL}/v1/${path}`, {
    method,
    headers: { Authorization: `Bearer ${process.env.TAGALONG_TOKEN}` },
    body: stringify(body),
    signal: AbortSignal.timeout(30_000),
  });
  return { status: response.status, body: parse(await response.text(), null, BigInt) };
}

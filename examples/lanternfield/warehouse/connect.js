// The cluster is at $TAGALONG_URL, with the admin token in $TAGALONG_TOKEN. PostgreSQL is found by $PGHOST and its like.

import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { isInteger, parse, stringify } from "lossless-json";
import pg from "pg";

export const db = new pg.Client();
await db.connect();

/**
 * Makes a request. Whole numbers come as BigInts, since a count may need all 64 bits.
 * @param {string} method
 * @param {string} path
 * @param {unknown} [body]
 * @returns {Promise<{status: number, body: any}>}
 */
export async function ask(method, path, body) {
  // Unlike fetch, this leaves the path as it is, even if a player is named "..".
  const url = new URL(`${process.env.TAGALONG_URL}/v1/`);
  const request = (url.protocol === "https:" ? https : http).request(url, {
    method,
    path: url.pathname + path,
    headers: { Authorization: `Bearer ${process.env.TAGALONG_TOKEN}` },
    signal: AbortSignal.timeout(30_000),
  });
  request.on("error", () => {}); // one that comes after the response fails the reading of its body too
  const [response] = await once(request.end(stringify(body)), "response");
  const answer = parse(await text(response), null, (number) => (isInteger(number) ? BigInt(number) : Number(number)));
  return { status: response.statusCode, body: answer };
}

// usage: node put-back.js VERSION
// Undoes what a version of the inventory wrote, once that is rolled back. It leaves alone a player who has since changed one of those keys.

import { ask, db } from "./connect.js";

const bad = process.argv[2];
if (!/^\d+$/.test(bad ?? "")) throw new Error("usage: node put-back.js VERSION");

const byCode = "(method not like '$%' or method = '$migrate')";
// The other half of a grant or a trade, such as a payment, lies elsewhere, and won't come again. So these are never undone.
const isTransfer = "(coalesce(caller, '') like 'group:%' and method <> '$migrate' or method in ('grant', 'deposit'))";

/** @type {(text: string, ...values: unknown[]) => Promise<any[]>} */
const rows = async (text, ...values) => (await db.query(text, values)).rows;

/** @param {Buffer | null} bytes */
const text = (bytes) => (bytes ? { base64: bytes.toString("base64") } : undefined);

/**
 * A patch replaces all keys, so the warehouse needs all that the player had before the first bad write, and every write since.
 * @param {Buffer} player
 * @param {string} first
 */
async function knowsAllKeys(player, first) {
  const [{ unbroken, copying }] = await rows(
    `with start as (select coalesce(max(version), 1) as since from changes where player = $1 and version < $2 and reset)
     select count(*) = max(version - since) + 1 as unbroken,
       bool_and(partial) filter (where version < $2 and (reset or method = '$copy')) as copying
     from changes, start where player = $1 and version >= since`,
    player,
    first,
  );
  return unbroken && !copying;
}

/** @param {{player: Buffer, undone: string[] | null, transfers: boolean}} touched */
async function putBack({ player, undone, transfers }) {
  const first = undone?.[0];
  if (!first) return "has only grants or trades, which stay";
  const [{ version, broken }] = await rows(
    "select max(version) as version, bool_or(reset) as broken from changes where player = $1 and version >= $2",
    player,
    first,
  );
  if (broken) return "has changed since";
  if (!(await knowsAllKeys(player, first))) return "has keys that the warehouse has missed";
  const spoilt = `with spoilt as (
    select key, min(version) as since from writes where player = $1 and version = any($2) group by key)`;
  const others = await rows(
    `${spoilt} select from writes join spoilt using (key) where player = $1 and version > since and version <> all($2)`,
    player,
    undone,
  );
  if (others.length > 0) return "has changed since";

  const wanted = await rows(
    `${spoilt} select old.* from spoilt, keys_before($1, since) old where old.key = spoilt.key
     union all select * from keys_before($1, $3::bigint + 1) where key not in (select key from spoilt)`,
    player,
    undone,
    version,
  );
  const keys = wanted.map((k) => ({
    key: text(k.key),
    value: text(k.value),
    count: k.count === null ? undefined : BigInt(k.count),
    expires: k.expires?.toISOString(),
  }));
  // If the warehouse is behind the group, this is refused.
  const name = encodeURIComponent(player.toString()).replaceAll(".", "%2E");
  const path = `groups/inventory/${name}/contents?if_version=${version}`;
  const { status, body } = await ask("PUT", path, { keys });
  if (status === 200) return transfers ? "is put back, but for grants or trades, which stay" : "is put back";
  process.exitCode = 1;
  return `needs another run: ${body.detail}`;
}

const touched = await rows(
  `select player, array_agg(version order by version) filter (where not ${isTransfer}) as undone, bool_or(${isTransfer}) as transfers
   from changes where function_version = $1 and ${byCode} group by player order by player`,
  bad,
);
for (const each of touched) console.log(JSON.stringify(each.player.toString()), await putBack(each));
await db.end();

// usage: node put-back.js VERSION
// Undoes what a version's code wrote to the inventory, once that is rolled back. If the version had a stage, that is the staged code.
// It leaves alone a player who has since changed one of those keys. It undoes no migration, since that would never run again.

import { ask, db } from "./connect.js";

const bad = process.argv[2];
if (!/^\d+$/.test(bad ?? "")) throw new Error("usage: node put-back.js VERSION");

// The other half of a grant or a trade, such as a payment, lies elsewhere, and won't come again. So these are never undone.
const isTransfer = "(coalesce(caller, '') like 'group:%' or method in ('grant', 'deposit'))";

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
    "select max(version) as version, bool_or(reset or method = '$migrate') as broken from changes where player = $1 and version >= $2",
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

/** Gives the versions in which the bad code ran as the stable code, and as the staged. A release that is widened has several. */
async function versionsOfBadCode() {
  const { status, body } = await ask("GET", "functions");
  if (status !== 200) throw new Error(body.detail);
  /** @type {{name: string, version: bigint, code: {module: string}, stage?: {code: {module: string}}}[]} */
  const versions = body.functions.filter((/** @type {{name: string}} */ d) => d.name === "inventory");
  const at = Number(bad) - 1;
  const module = (versions[at]?.stage ?? versions[at])?.code.module;
  if (!module) throw new Error(`the inventory has no version ${bad}`);
  const lacksIt = versions.map((d) => d.code.module !== module && d.stage?.code.module !== module);
  const end = lacksIt.indexOf(true, at);
  if (end < 0) throw new Error(`the code of version ${bad} still runs: roll it back first`);
  const release = versions.slice(lacksIt.lastIndexOf(true, at) + 1, end);
  const unmarked = await rows(
    "select from changes where function_version = any($1) and staged is null limit 1",
    release.filter((d) => d.stage).map((d) => d.version),
  );
  if (unmarked.length > 0) throw new Error("these changes don't say which code ran: read the feed into a new database");
  return [
    release.filter((d) => d.code.module === module).map((d) => d.version),
    release.filter((d) => d.stage?.code.module === module).map((d) => d.version),
  ];
}

const touched = await rows(
  `select player, array_agg(version order by version) filter (where not ${isTransfer}) as undone, bool_or(${isTransfer}) as transfers
   from changes where method not like '$%' and function_version = any(case when staged then $2::bigint[] else $1::bigint[] end)
   group by player order by player`,
  ...(await versionsOfBadCode()),
);
for (const each of touched) console.log(JSON.stringify(each.player.toString()), await putBack(each));
await db.end();

-- Every write to a satchel. Players choose names and keys, and may put in them what text can't hold, so those are bytea.
create table if not exists changes (
  player bytea, version bigint, time timestamptz, method text, caller bytea, function_version bigint,
  gap boolean, reset boolean, partial boolean,
  primary key (player, version)
);
alter table changes add column if not exists staged boolean; -- null if it was read before there was this column
create table if not exists writes (
  player bytea, version bigint, key bytea, value bytea, count bigint, expires timestamptz, deleted boolean
);
create table if not exists progress (cursor text);

-- A key may be too long for a B-tree.
create unique index if not exists writes_once on writes (player, version, sha256(key));
create index if not exists writes_by_key on writes (sha256(key));
create index if not exists resets on changes (player, version) where reset;

-- What a player held just before a version.
create or replace function keys_before(who bytea, until bigint) returns setof writes language sql stable as $$
  select * from (
    select distinct on (key) * from writes
    where player = who and version < until
      and version >= (select coalesce(max(version), 0) from changes where player = who and version < until and reset)
    order by key, version desc
  ) latest where not deleted
$$;

-- Who holds an item now.
create or replace function owners(item bytea) returns table (player bytea, count bigint) language sql stable as $$
  select player, count from (
    select distinct on (player) * from writes where sha256(key) = sha256('i/' || item) order by player, version desc
  ) latest
  where count > 0 and not exists (select from changes c where c.player = latest.player and c.version > latest.version and reset)
$$;

-- A player's name as text, with escapes if text can't hold it.
create or replace function name_of(player bytea) returns text language sql stable as $$
  select case when position('\x00'::bytea in player) > 0 then encode(player, 'escape') else convert_from(player, 'UTF8') end
$$;

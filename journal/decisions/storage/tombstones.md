# Compactions for tombstones

## The problem
Request records expire after ten minutes. From then on each flushed table is full of tombstones, and Pebble compacts a table whose blocks are a tenth "tombstone-dense"
at once, rewriting the level below. No run of under ten minutes shows it, and every published run was shorter.

## The trial
Four edges of one cluster, 13,333 players at 2,000 calls/s, with `TombstoneDenseCompactionThreshold = -1` on two of them. Writes are from `/proc/PID/io`, and sizes from `du`.

```sh
tagalong city far-4 --around 52.52,13.40,2.5 > four.toml && tagalong up --city four.toml &
tagalong replay steady --size lanternfield --players 13333 --rate 2000 --duration 60m --seed 64 --sample 0.01
```

Each cell is MB written a second, and then the store's size in MB. It is one run, on a busy machine, stopped after 50 minutes.

| minutes | off | off | as shipped | as shipped |
| --- | --- | --- | --- | --- |
| 1 to 9 | 1.6; 293 | 2.1; 288 | 2.3; 294 | 2.2; 290 |
| 11 to 19 | 2.0; 314 | 2.5; 323 | 6.5; 302 | 4.6; 313 |
| 21 to 29 | 2.1; 324 | 2.3; 328 | 5.9; 340 | 5.0; 308 |
| 31 to 39 | 2.2; 331 | 2.5; 335 | 6.3; 316 | 5.4; 316 |
| 41 to 49 | 2.3; 344 | 2.4; 339 | 5.6; 325 | 5.4; 323 |

The edges' loads differ, so compare each with its own first minutes.

## The choice
Off. Ordinary compactions drop the same tombstones a little later. The cost is about a twentieth more space. None of the four stores had levelled off: each still grew by up to 1 MB a minute,
with the setting or without. The game goes on creating trades, which explains part of that.

The goal was 2 MB/s, and the floor is 1.5. What is left is mostly the log, which writes a whole 4 KiB block for each sync. Only fewer syncs would cut it.

[A later look](store-limits.md) found what grows, and where it stops.

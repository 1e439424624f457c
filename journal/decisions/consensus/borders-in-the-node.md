# Borders in the node, and one meaning for each word

**Problem.** The node's root held both the turn and all of operators' work: 3,900 lines, and 191 methods on `Node`. That work reached into lanes' tables and routers wherever it liked, so the turn could not change without it.
`liveness.Detector` had 187 methods, and held two things with opposite rules: verdicts, which may be wrong, and the cluster's time, which may not. `core` imported `state`, and with it every feature. And seven words each meant two to four things.

**The test of a border.** We made one only if few names had to cross it. For `state` we counted them with the type checker before moving anything.

| border | what crosses it | made? |
| --- | --- | --- |
| `admin`, out of the root | 24 questions to the lanes, in `admin.Lanes` | Yes. The root has 1,380 lines left, and `Node` declares 79 methods; `admin.Service` has 116 |
| `clustertime`, out of `liveness` | 6 methods by which it reaches peers; 6 by which the detector passes its word, and learns whether it has the time | Yes. `Detector` has 122 methods, and `Keeper` 73 |
| The replica's basics, out of `state`: header, position, config, changes, checksum, slots | They use 30 names of the rest, 11 of them unexported. 32 methods would be on one side and their types on the other | No |
| Only positions, ballots and configs | Little | No. It would change some 230 files, and free only `rollback`, `locate`, `minted` and three helper packages from `state`. `core` would still use 19 of its other names |
| Archives and imports, out of `state` | They use 160 names of the rest, 59 unexported, and 25 methods cross | No |
| The same without imports | 129 names, 48 unexported, and 13 methods | No |

**Why `core` still sees `state`.** The header carries the request records' sums and the feed's backlog. Decoding a change checks it against the table of the kinds of keys. The store tells the index of changes.
And `core` writes drafts of its own, at a handoff and for an heir. A border there takes an opaque part in the header and hooks in the decoder, which is a redesign of a call's path, and no move.
An archive is a second encoding of every kind of key, so it needs what each kind hides.

**Other choices.**

- `Node` embeds `admin.Service`, where it could have forwarded some forty methods by hand. The price is that the few hooks which only the root calls are promoted too.
- Minted names went with operators' work. Lists, drains and changes of level rest on the same roll call, and that on the same queries, so a third package would have exported nearly all it had.
- `admin` could have been given the lanes themselves, with no interface. That is some 200 lines shorter, but each of its files would then have to change with the way that lanes run.

**Words.** Each stayed with the meaning that the docs already gave it.

| word | stays for | the other meanings are now |
| --- | --- | --- |
| witness | whoever stores a peer's count of syncs | corroborator, of the time |
| excuse | why a restarted node may vote without a peer | announcing that a node is busy; tolerating a queue's growth; a read's error |
| fence | the record of a call that must never run | depleted first voters; a voter's first allowed config; a conditional import |
| census | a disk's count of its replicas | a poll's sample; an index's sizes |
| patch | an operator's change of keys | diff, for a forked replica. Its metric and its message's field keep the old word |
| feed | the change feed | replicate, to voters; update, of copies; the locator's log |
| lane | a node's lanes | a frame's priority; a line in the intake |

`copies.Request.UsedID` was a copy of `Call.Latest`, and not of `Call.UsedID`, so it is now named `Latest`.
`core`'s `link` was not renamed to *progress*: it embeds `paxos.Progress`, so that word would have had two meanings.

**How we know that nothing changed.** 52 seeds, from ten of the simulator's ranges, have the same digest of every frame and result before and after each of the three steps. The recorded messages were not touched.

**A near miss.** The first split had the detector say whether lazy work was due before the time's tick, and no longer after it. That depends on whether the node rests, which depends on whether it knows the time.
All 52 digests were the same in spite of it, and only reading found it. Equal digests are good evidence, and no proof.

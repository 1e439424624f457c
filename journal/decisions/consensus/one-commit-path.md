# One commit path, one queue, and typed operations

## The problem

`groups.Server` had 231 methods in 43 files, and every new feature landed there.

- Only some writes went through `commit`. The other 18 called the replica themselves, and each had to remember what follows from a write. Nine places sent letters by hand, and four woke the watchers. An outbox or a change feed would have had to find them all.
- A call that waited gave its code and its words on the spot, and told its entry to hold on, or didn't, by a line before that.
- `route.Call.Count` meant six things, and `invoke` asked about the op 19 times.

## What was done

| step | now |
| --- | --- |
| One commit path | `Server.write` takes a draft. It counts large writes, lets letters leave if the draft has touched the outbox's keys, and wakes watchers and waiting calls at the commit. `commit` is `write` for a call. A test demands that no other file writes to a replica |
| One queue | A waiting call has a named reason, which holds its code, its words and whether the entry is told. One `resume` serves the ticks, commits and changes of role, where there were two. Every call comes back by `serveAgain` |
| Typed operations | A table gives each op its handler, and decodes its body. A request, a letter, a timer and a migration are *triggers*, which differ in four steps |
| Packages | `moves`, `repair`, `outbox`, `failures` and `sweep` keep their own state, for the node and for each group. `outbox` asks three things of the server, `moves` two and `repair` one |

The server is left with 171 methods in 37 files, with the work on causal streams that came meanwhile.

## Choices

**A write with no callback stays lazy.** Giving each write the hook for its commit would have been simplest. But the core takes a callback to mean that somebody waits, and sends at once. So `write` adds one only for a large write, or for a new version that watchers wait for.

**Letters leave by what the draft changed,** not by what the caller says. That costs a look at the first byte of each changed key.

**The small packages are leaves.** The other way is a core that knows nothing of them, and calls registered hooks. Each package's state for a group would then sit behind `any`, and a reader couldn't follow a call. As it is, `groups` calls them by name, and they reach back through an interface.

**Streams, migrations and archives stayed.** A count of the names that cross each possible border showed that streams use 34 of the server's, and it uses 15 of theirs. An interface that wide hides nothing.

**Held reads keep their own list.** They last for seconds, have their own room, and are served in showings. In the one queue, each commit would walk past all of them.

## How it was checked

The first three steps change timing a little, and were checked by the stories, the seeds and the mutants. The split changes nothing: 300 seeds gave the same counts before and after.

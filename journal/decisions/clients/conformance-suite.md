# One test suite for every client

**The problem.** Most of a client's rules were learnt from a bug, and each was tested once in Go and once in TypeScript. A third client would need a third copy, and a studio's Kotlin client would have none.

**The design.** Go tests drive an adapter, which is one process for each client. So a story can suspend an app with SIGSTOP, and a crash ends one story.

| choice | other option | why |
| --- | --- | --- |
| Lines with tabs | JSON | Mono has no handy JSON library, and an adapter that decodes an argument may round its numbers |
| A token source that reads a file | A request back to the suite | The adapter needs no second direction |
| Scripted entries beside real nodes | Real nodes alone | A receipt, or a `local` answer that overtakes another, takes a real node a fault and luck |
| A check of its own | `tagalong check` | That reads attempts, which only Go's client reports, and doesn't check a client's order |

The check needs no function of its own. A strict `add` of 1 gives the count, so each answered one must exceed the last by at least one, and by at most one more than the unknown writes between them.
That catches a write that counts twice, lands late, or counts after `applied: "no"`.

**Does it catch anything?** I broke the C# client in ten ways, and ran the stories that seemed to apply.

| the client | caught by |
| --- | --- |
| makes a new ID for each attempt; says "no" after a doubtful attempt; sends no session; keeps no local write | a scripted story each |
| gives writes no order | the record of traffic through a kill, and a scripted story |
| repeats a watch's result | that record |
| doesn't settle a given-up write | a link that holds the write back |
| asks for no progress | the slow link |
| doesn't avoid two entries that have failed it | nothing at first: my third entry accused the others, so all ranked alike. Now it doesn't |
| never probes a silent socket | nothing: its keep-alive finds the socket in 20 s, and the suite tests no speed |

**A wrong guess.** A story required a traveller's group to follow it to the next edge. All four clients failed it: in so small a city placement leaves the group where it is. A client promises only to tell the entry, and a scripted one checks that.

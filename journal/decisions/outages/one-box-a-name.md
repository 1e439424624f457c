# One box to a name

**Problem.** A second box that started under a live name shut the first out, and the first stayed healthy. A peer answers on a name's newest connection, so the first was
never told anything again. Had it been told, it would have rejoined empty and retired the second, which would have done the same, without end.

An empty folder under a known name is also how a disk is replaced, and a new address is how a node moves. Neither may need more than it did.

| option | against |
| --- | --- |
| The newest always wins | A mistyped name retires a healthy disk |
| The root refuses while the holder seems up | A verdict is about a name, and the newcomer's own frames keep the name up |
| A flag that says "replace" | Changes the documented steps, and is left in the unit file |
| **The newcomer calls the holder's address; if nobody answers it takes the name, and the holder gives way when it hears** | Up to 2 s more, twice, at a start whose old address swallows packets |

The call is a TLS handshake and no more. It carries a nonce, since the old address may lead to the caller itself. A node whose stored catalog has its name
elsewhere calls before its first frame, so a copied folder, or a newcomer that a supervisor restarts every second, disturbs nobody.

The call is only a preference: the two may reach the cluster and not each other. Two more rules make it end.

- A connection that goes on delivering a second after it was superseded becomes the way out again. Both processes then get answers in turn, and the first hears the news.
- A process that the root has counted never takes its name back from a later disk. It stops, and leaves `DISPLACED` in its folder. I first had no such file. But
  the shipped unit restarts a node every second, so the loser would have retired the winner's disk at the winner's next restart.

What a displaced box took while it was cut off is [handed in](../../bugs/security/second-box-takes-a-cut-off-name.md).

## When every address changes

The root records addresses, and its restarted voters need each other's word before they vote. With one seed, two regionals could each reach the seed and not each other, for good.
A regional whose address is unrecorded now tells the other regionals, which pass it on until the root has it. And a node keeps asking who is at its seeds' addresses until it has
reached the root, where it used to ask once and then trust the name for ever.

A host's name is looked up apart from the dial, whose one second it used to share, and the last good answer serves while the resolver is slow or dead.

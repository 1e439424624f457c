# Who may say "not applied"

`applied: "no"` promises that no attempt of a request has changed state, or ever will. It was false in some way in every release. Each time we taught one more place to guess at earlier attempts, and the next place forgot to.
Testers then found four more ways: a cut-off site, a lockout, an owner beside a sheet, and a first attempt that still waits at a paused entry.

| option | what goes wrong |
| --- | --- |
| Say "no" only on a quorum's word that the ID has no record | The first attempt may be on a sheet, or yet to arrive |
| Store each refusal under its ID | A purchase that crashed could never be repeated after the fix. Refusals before the owner store nothing anyway |
| **A node speaks only of the attempt in hand** | A caller over plain HTTP must mark its first attempt to get "no" |

Inside a node, an error speaks of its attempt. `Reply.MaybeApplied` decides what the caller is told, and both ways out, the problem and the socket's record, go through it. It says "unknown" unless the reply is marked as its request's sole attempt, so a path that forgets errs on the safe side.
An attempt is sole if it has no ID, is marked fresh, or can't write. An ordered call counts as sole too, since its client counts its own attempts, and would take a node's doubt for a write that it must settle.

## Cost

Under an `Idempotency-Key` with no `Tagalong-Fresh-Key`, every error but `conflict` says "unknown". So does the refusal of a request whose head can't be read.

With the rule switched off, the checker finds a false "no" by the 19th seed.

# A causal write is saved or refused, and a session is told what it has lost

## The problem

A cut-off site answered every function's writes from one disk. Wipe that disk, and the writer and a reader, each with its token, got a 200
without the write. They could write, too, so others saw effects without their cause. The cause was one line: a token's position in a stream
counted as met once the stream was sealed, and a token with another `Born` counted as met always. Both had been chosen so that no token
is refused for ever. The simulator agreed, because the checker excused every write that a lost disk had held alone, for everybody.

## Two disks by default

Only a function that declares local writes gets `local`. For the others a site shows a write, to reads and to refusals, only from the position
that a buddy or the owner holds. That is worked out at each call and never stored, so a restart or a deploy that withdraws the declaration needs no case of its own.

A site that knows it is cut off refuses before it runs the call, and can say `applied: "no"`. One that finds out while the write waits says `unknown`, and
keeps the write: a buddy may have it, and a position must never get two contents. The usual call is as it was, since it always waited for the buddy.

## Knowing that a write is gone

Only the last of these was built, so there are no figures to compare.

| option | against it |
| --- | --- |
| a sealed stream counts as lost | streams are sealed two minutes after their last caller, so nearly every returning player would be refused |
| keep every stream's end | a busy neighbourhood opens streams all day, and tokens never expire |
| keep ends for a while | an older token must then be refused wrongly or met wrongly |
| **keep the end unless the run that made the writes closed the stream** | about 15 bytes for good, for each site that was open at a restart |

Our first thought was to keep an end only when the site's disk is retired. But a site that comes back from an old copy, made while it was cut off, is never
found out: no peer saw anything later. It says in good faith that it has no more. So only the writing run's word counts.

The 410 carries a token, with all that the session had seen less what is gone. We weighed sending none, so that a client which stores every token and retries
every error can't step over the loss. But then a program written before this code would be refused for ever, and a client that started afresh
would also forget writes that are only slow. A client whose own resent writes fill the gap ([receipts](resent-writes.md)) is never told.

## Restores

An archive carries a *lineage*: its group's `Born`, sequence number, version and stream positions, and those of the archives before it. A token from within
one of these cuts is met, in any cluster. A token from between a cut and the import that undid it is lost. We count an overwrite as a loss, though it could be
called a later write: the player's write is gone, and nobody who had seen it wrote over it.

The sequence number alone was not enough. It rises when a site opens and when a backup releases its hold on letters, so a session that only read
after the backup would have been refused. Tokens of format 2 also carry the version. A new `Born` has 16 bits of its group's name, so that another
group's token is still ignored and not taken for that of a lost namesake.

What can't be known is refused once: a token against an archive of format 1, which has no lineage.

## Evidence

The checker now holds a session to the writes that it made or read, until it is told `session_lost`; demands the causes of a saved write in the final state; and
rejects a `session_lost` that no lost disk explains. But 4,000 ordinary seeds lost one session between them. `TestCutOffSitesLoseTheirDisks` aims at the case:
with `-sim.takes 400`, 150 of its 800 runs lose a session, and none fails.

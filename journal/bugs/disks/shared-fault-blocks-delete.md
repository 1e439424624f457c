# A group with the same fault on every voter can't be mended or deleted

**Found by** a model that read [the decision on checksums](../../decisions/old-disks/checksums.md), which admits it.

**How it shows.** Every replica of a group differs from its header in the same way, as when an owner with bad memory has sent a wrong header. The group refuses all calls, imports and deletes, and `status` counts it as under strength for good.

**Cause.** A replica that has failed its check neither leads nor votes, and only an owner can delete or replace a group.

**First fix.** Once every voter has been asked, and a quorum has the same fault at one position, nothing later can commit. Any of those then serves an operator's delete: it records the end in the directory, with the group's counts of messages, and releases the voters.

That is refused if others would be misled: if the fault is outside the values, so that the counts may be wrong, or if the group has messages to deliver, open streams or a feed. Nor does it work if no quorum is at one position.

**Second fix.** [`tagalong recover --force`](../../decisions/old-disks/recovery.md) gives the group an owner again in all those cases. It can then deliver its messages, tell its feed, and be imported or deleted like any other.

**Not chosen.** To take the keys' own sum as true unasked would serve data that is known to be wrong. An owner that is elected only to delete would count damaged voters, and ship a damaged backlog.

**Tests.** Three stories in `disks_damage_test.go`. And "every replica has lost the same record, and the group is recovered and deleted".

# A group with the same fault on every voter can't be mended or deleted

**Found by** a model that read [the decision on checksums](../../decisions/old-disks/checksums.md), which admits it.

**How it shows.** Every replica of a group differs from its header in the same way, as when an owner with bad memory has sent a wrong header. The group refuses all calls, imports and deletes, and `status` counts it as under strength for good.

**Cause.** A replica that has failed its check neither leads nor votes, and only an owner can delete or replace a group.

**To try.** Let such voters elect an owner that serves nothing but a delete or an import. To take the keys' own sum as true would serve data that is known to be wrong. Nobody has tried either.

**Test.** `TestAGroupWithTheSameFaultEverywhereCanBeDeleted` is expected to fail.

# Which migration a state owes

**Replaced** by [a list that only grows](migrations-as-a-list.md). This is how hooks worked up to the fifth release.

Three functions used to work this out, each a little differently, and three bugs lay in the differences. Now one does: `missed`, in package `invoke`.

## The rule
Walk back from the current version to the one that wrote the state. At a rollback, go on from the version that it repeats. The first hook on the way is the one that the state has missed.

- It is **owed** if it is the current version's, or if the state says that a migration was postponed. A failure doesn't end that.
- A postponed group owes every hook since, in order. One that is deployed after a failure replaces them, since that is how a failing hook is mended.
- A rollback ends a postponement, but the state notes that. If a deploy brings the hook back, it is owed again. For these groups the walk goes on to the last version that the writer and the current code share.
- Otherwise it is **skipped**: the developer dropped it before the group was called.

| option | against it |
| --- | --- |
| Owe every dropped hook | Sites and owners could never disagree. But a bad hook that was withdrawn would then run on every idle group |
| Let a later hook replace a postponed one | The group has answered calls under the first, so its developer may have dropped that step |
| Refuse a deploy while a migration is postponed | With 2% of edges out, some group's always is |

A rollback is known by its code's hash. A revert that is built with any other change looks like a deploy that drops a finished hook, so a group that was called under the hook still gets it. So would that group with no site out.

## Calls that went without a hook
A node that is cut off answers by the code that it knows.

- A site's write has its own time. The group owes the hook that was current then, unless later code has written it first. The postponement lists the later hooks that it is *spared*, since nothing shows a call under them. An import uses the same list.
- Before cluster version 7 a deploy has no date, so such a write owes every hook since the group's last write.
- A read, or a call at a cut-off owner, owes nothing. [Three designs that reported those](../../bugs/deploys/call-at-cut-off-site-owes-no-migration.md) each ran withdrawn hooks.

## A causal group that skips one
Its owner and its sites must agree on that, or they write two forms.

- Each site reports the earliest version of its pending writes. Once all are past the hook, the owner stores the version that the group has skipped to. To raise the header's writer instead would need no new format, but a read would then change a later hook's `from`.
- A call at the owner waits for those reports. If a site with a stream is silent, reads get the old code, and the first write skips the hook. To owe it [ran withdrawn hooks](../../bugs/deploys/withdrawn-hook-runs-on-idle-group.md).
- A cut-off site that hasn't seen that can't tell a skip from a postponement, and runs the old code.
- If a site then brings a write of the code from before the hook, the owner runs that call again under the current code.

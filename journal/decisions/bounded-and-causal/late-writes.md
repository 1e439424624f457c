# Old code's causal writes go through the migration

Superseded: this merge proved wrong for most migrations, and [a group now closes its streams first](../../bugs/deploys/deploy-loses-causal-adds.md). It still serves writes that the second release left late.

## The problem

A site runs a write, answers it, and takes its effects to the owner later. If the group migrates in between, the effects land on keys that the new code
no longer reads. With no fault that stranded one or two writes in 3,000 at a deploy, and at a cut-off site all of them.

## Options

Only the last was built. The others fail on an example, not on a figure.

| option | against it |
| --- | --- |
| migrate only once every site has drained | one edge that is out stops the new code for all players of its groups, until it returns |
| keep the group on the old code until then | the same edge holds back a fix, and nodes must keep old code loaded |
| merge, and run the migration again | the docs advise a schema key, which makes the second run do nothing; without one it multiplies twice |
| run the call again under the new code | the method may be gone or may refuse, and an acknowledged roll of the dice gets another result |
| go back to before the migration, merge, migrate and replay | needs every write since, for as long as a site is out |
| **migrate the former values with the writes and without, and merge the difference** | keeps a second copy of the values for a while |

## How it works

A migration of a causal group with open streams keeps the values that it began with. Late writes are applied to those. The latest `$migrate` runs on both states,
with one time and one seed, and the group takes what differs: a counter's change as an add, anything else as a put or a delete. Effects on keys that neither
run touched are merged as they are. So a late write meets the new code's writes just as a concurrent write of the new code would.

The group's other writes go on meanwhile. A site whose copy has migrated while it still holds old writes forwards its calls until they have committed.
If the migration fails on them they stay with their holders, and merge after a deploy that mends it.

The former values go once every stream has ended or has reported from a later state, which takes 20 s or so. A site that stays out keeps one copy
for each migration, until it returns or is removed.

## What we got wrong

The first draft skipped a late write whose request had already run under the new code. But the site's next write may delete what that one put, and on
former values without the put, the delete made no difference. A repeat now goes into both states.

A group whose first committed write is the new code's never migrates, yet a site may hold an earlier one. It now keeps its empty former state too.

## Evidence

`TestDeploysThatMoveEveryKeyLoseNoCausalWrite` gives `kv` and `presence` a layout that changes with every deploy, under random faults, and leaves the
verdict to the checker. With `-sim.takes 200`, 69 of 400 runs fail if late writes merge as they are, and none with the translation.

# One call of an edge could leave the root with no owner for good

**Found by** an independent tester (a model), reading [the guards](../../decisions/clients/containing-a-stolen-edge.md), and shown in the simulator.

**How it showed.** An edge sent each of the root's seats a harmless call that named the last ballot but one. A seat stood under the last, and promised it. After its next restart no ballot could pass that,
so nothing that needs the root ever worked again, though the edge was long gone. Three lesser things outlasted it too:

- A call with a request ID left a record in the root or a shard, which is never forgotten unless the ID has a past time. At eight million a group refuses new IDs, and a revocation needs one.
- An edge may write `restart/NAME` if that name has its ID. An ID has 32 bits, so there are any number of such names, and every node would keep an entry for each.
- The root recorded the birth of any name that began like a shard's.

**Cause.** The guards looked at what a call asks for, and not at what else it carries.

**Fix.** A node keeps only a list of harmless fields from an edge's call to a system group. A list of harmful ones would miss the next field to be added.
An edge needs no request ID there: all that it may ask for can be repeated. The root checks a node's name against its member, and a shard's against the 1,024.

**Not fixed.** An edge can still use up the ballots of an ordinary group, which no import can then reach. It can also fill the directory and the root's birthplaces, since a sound edge adds to both without bound.
[The docs](../../../docs/guide/security.md#a-stolen-edge) had said that a restore undoes the harm, and now say when that takes a new cluster.

**Tests.** The stories in `stolen_platform_test.go`, with their mutants. One of them was a wrong guess: a regional that is made a buddy does push a write to the root as its own, but the root has no stream to take it.

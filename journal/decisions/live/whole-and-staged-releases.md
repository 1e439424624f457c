# Whole and staged releases

**Problem.** In a trial as a studio, a module's last function was refused, and the other four were already live. No release could be tried on some players. A second `rollback` shipped the bad code again.

## Whole

The root takes a list of deploys, judges each as before, and writes all their entries or none. A node already takes in the catalog up to a head at once, so none sees a part.
What a deploy must do first is done for every function before that write: its feed's shards, the notice of a lower bound, and that of a new level. A refused release leaves only those, which lapse.
One function alone still goes by the old method, which an earlier root knows.

## Staged

| | verdict |
| --- | --- |
| Two current versions, and each group runs one | Not built. Some 80 places ask for a function's current version, or count on versions only rising: a call names the least that may run it, a header the last that wrote it, and watches and failed messages wake on a higher one. A withdrawal would lower a group's version |
| Record each group's code in its header | Not built. A withdrawal would have to visit the groups, or be overruled by the catalog anyway |
| One version holds both codes and the share, and each step is the next version | Chosen. Versions stay one line, and one place picks the code. A call that no stage concerns tests one pointer |

The version's `Code` is the stable one. So whatever doesn't know of stages, such as a backup or an archive's writer, sees a plain deploy of the same code.

The choice is a hash of the staged module and the group's player. It needs no state, so idle groups stay asleep. With the module in it, the same 1% don't meet every bad release.

A version has one manifest, so the two codes must declare the same. The exception is added methods, without which few features could be staged: the manifest has them, and `invoke.Check` hides them from the other groups.

A migration can't be staged, since the stable code may not run on a state that has had a step which it lacks. A step that a group still owes is run from the stable code, though both have it: what the staged body did would outlast its withdrawal.
A `Migrate` hook runs at every deploy, so a function that has one can't be staged at all.

### What a step costs

In a district of 12 edges at 6,000 calls/s, with all nodes on ten cores, a step returned in about 0.4 s. In three runs, a five-second window with a step was 89 to 96% on time, and the others 99.5% or more. The host stole 11 to 13%.
A plain deploy or rollback of the build before dipped as far. The cause is that every node then searches its replicas' headers for failures whose owner is out (`searchOrphans`): 2.25 s of the 9.8 s in a profile around one step.
It runs beside the turns, but here all nodes share their cores. [A set of the failing voters](../deploys/failing-voters-in-memory.md) has since ended it.

The replay is not told of such deploys. So its check failed in one run of the build before, on a `session_lost` that a deploy allows. It also failed in one of four runs with stages, whose history was not kept. [A later run](../../bugs/tools/replay-overlooks-outside-deploys.md) failed for that reason too.

## A second rollback

| | verdict |
| --- | --- |
| Refuse it | Not built. After a bad release and a bad fix, two steps back is what is wanted |
| Go to the last code that was first deployed before the current code was | Built first, since it needs nothing stored. An existing test showed it wrong: after deploys of A, B and A again, a rollback must undo the last deploy, and this took that for a rollback |
| Mark a rollback's version, and go on from where its code last stood | Chosen. Earlier releases' versions have no marks, so there any code that came back counts as rolled back. So does code that a restore brings back |

## How it meets the rest

| | |
| --- | --- |
| moves, takeovers | Every node works out the same code from the same version, and none runs an older version than the call's entry or the group's last write. Every node loads both modules before the write, and takes a group only with that group's |
| a cut-off site | It keeps the last version that it heard of, stage and all, as with any deploy |
| deploys | A plain one replaces the stage. Each step names the version that it is to become, so a late one undoes nothing |
| backups | A step fails a running one, as any deploy does. The file has no staged module |
| restores | A new cluster gets every version's number, with its stable code. In place, a stage that began after the backup is withdrawn |
| feeds | Both codes declare the same feed. A change doesn't say which wrote it |
| mixed versions | A stage, and a release of several, are refused until the upgrade is finished. The share goes to an endpoint of its own, since an earlier node would ignore it at the old one, and ship to everyone |

`PlayStages` ends the seeds that play the config, and is a story that catches three mutants.

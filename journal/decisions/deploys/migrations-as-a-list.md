# Migrations are a list that only grows

## The problem
A function had one hook, which ran under each new version. [What a group owed](which-migration-is-owed.md) then depended on who had called it, where and when: a dropped hook was skipped by an idle group, but owed by one whose site was out, unless a rollback had undone it.
Some thirty entries in this journal are about that question, and six were open. Each fix added a field: postponed, spared, skipped to, undone. A rollback still ran old code on new keys with no fault at all, and 100 gems read as 0.

## The rule
A function lists named steps, and a deploy's list must begin with the current one. A state has had some first part of the list. Code runs only on a state that has had exactly its own.
Flyway applies its migrations once and in order too, and Cloudflare refuses a rollback across a Durable Object's.

The price: old steps stay in the source, and nobody rolls back across one.

## Where the count is kept

| option | against it |
| --- | --- |
| A count in each header | Each path that first writes a group (a call, a message, a patch, a site's sheet) must remember to set it, or a new group is migrated. It costs a byte in every update of a function that has steps. It can't tell two lists of one length apart |
| **The writer's version, less the steps of it that are missing** | Chosen. Headers already name their writer, so stored groups need no change, and the new field is zero except between two steps. The catalog has the names |

An archive has no catalog, so it carries the names. One of unknown code counts as written by the first version that has all of its steps.

## What becomes of a hook

| option | against it |
| --- | --- |
| Refuse new modules that have one. The deployed hook becomes step 0, and runs from its stored module | Every studio's next deploy fails, perhaps an urgent one. A stored hook that fails could never be mended. A revert would look just like the conversion, and run the withdrawn hook on every idle group |
| Count it as one step, from now on | A studio that edits its hook and deploys, as it always has, would never see it run |
| Make each deploy with a hook a new step | A bad hook, once deployed, would run on every idle group for ever |
| **It works as before, but must be kept, and can't be rolled back. Beside named steps it is the first** | Chosen |

The last rests on one fact: a hook ran again at every deploy, so it is safe to run once more. The conversion therefore needs no record of which groups have had it. Until then the rule is the earlier release's own, so the two agree during an upgrade.

A step is declared as a method with a leading `$`. The earlier release ignores a field of the manifest that it doesn't know, and would have run the code with no migration. It refuses such a method.

## What is left of the old bookkeeping
Stored data still has to open whole.

- A group whose hook was postponed, and then dropped or replaced, gets it from the stored module. Hooks that were deployed after the upgrade aren't added to that debt, or one that was withdrawn would run.
- An old file that has missed such hooks needs the operator to name them. They are stored as an exact list, so no later deploy changes it. The first design ran them during the import, which a crash would have cut short.
- The first release's files don't say whether the hook has run. That needs an answer under any design.

## Restores
A restore may turn the list back, since it replaces the groups too. To keep the longer list instead would run the bad step again, which is the usual reason for a restore.
A group that it fails to replace has then had a step that the code lacks. It refuses calls, and says why. That is why the names are compared, and not only their count: the next deploy may give that place to another step.

## Tests
The simulator's *ladder* moves a count up one key at each step, and every run checks that it finds the count on its own code's rung. About one seed in seven ends on it, amid deploys, rollbacks, broken steps, imports, moves, cuts and crashes.
It found one bug at once. A group with an unsent message was replaced by an empty archive. The message made it look written, by unknown code, so every step ran on it. An import now marks such a group as new.

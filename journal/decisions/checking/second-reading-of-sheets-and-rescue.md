# A second reading of the checks for sheets, rescues, debts and tenure

Their authors changed some checks along with these fixes. An independent tester (a model) read each change, and ran the 50 mutants that bear on them. All were caught.

| check | verdict |
| --- | --- |
| `seeEndsAhead` uses another player's key | The old story was wrong once a merge ends the session's own key. The demands are the same |
| "new code runs a request that is on a sheet, and forgets it" uses a server | The old one demanded the loss that was the bug. The player's case has stories of its own |
| Expected failures that became stories | As strict. Those of the rolled-back prefix and of two first sheets have a server write, where the old tests had a player |
| The model of sheets | Stricter. It has no values and no jumps of the time, so those rules rest on stories alone |
| An export with a leftover write | The old test asked for a write that only cut-off nodes had. The story demands that the export says so |
| `TestALossIsAcceptedOnCopiesTakenSecondsApart` is deleted | It was not wrong: `accept-loss` still fails so, and `rescue` is the way out. No test runs `rescue` on stores that a failed `accept-loss` has set aside |
| The new tests of `rescue` | None had [a deleted receiver](../../bugs/disks/rescue-names-sound-groups.md) or [a bad block](../../bugs/disks/rescue-drops-store-for-one-bit.md), and both were bugs |
| The script for a backstop's debt became a story | As strict for the cause, but no test on real processes is left |

Of [the earlier changes](tests-changed-for-version-9.md) it adds that no single seed of the lanes' test has a floor at the capacity, that four calls of `upgrade finish` now retry after any error, and that the excuse for seeds with wrong clocks is still not justified.

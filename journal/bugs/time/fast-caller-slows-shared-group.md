# One player with a fast clock slows a group's other writers

**Open.** Found by an independent tester (a model), working on time. It came with [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md).

**How it shows.** A player whose time is 3 s ahead keeps making writes that use the time. The tester saw another player's median write in that group go from 5 to 96 ms, on a busy machine.

**Cause.** The gate (`invoke/time.go`) holds such a run until a poll has ended, and polls are 100 ms apart. The run keeps its group's turn meanwhile.

**Fix to try.** Have a call that is ahead await its poll before it takes the turn. A client's writes must keep their order.

**Test.** The script in `known-issues/fast-caller-slows-shared-group` is expected to fail.

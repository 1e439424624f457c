# What a passing replay proves

## The problem
A replay that checks the wrong thing passes for ever. The history must say no more than the clients knew, and hide nothing that they saw.

## Decisions
- **Every attempt is recorded, not every call.** One record spanning a call's retries is smaller, but can't show that an attempt refused with
  `applied: no` took effect. Reading the client showed a trap: it drops the token of an answer that comes after its call has ended. Recorded
  in the player's session, that answer would claim knowledge that the player lacked, so late and resent attempts belong to no session.
- **Padding is replaced only if it is intact.** Groups get their size from random letters, which every inventory read returns. The history keeps
  a mark in their place. Cutting results short would have hidden damage; with an exact match, damaged padding stays and fails the check.
- **Final reads wait for agreement, not for 30 s.** A causal group is read wherever it was written until all agree. Parts of a larger run
  can't know each other's sites, so they wait the full time.
- **Trades are audited exactly.** A constant sum would pass a deposit made to the wrong player. Each trader must hold what the finished trades leave it.
- **A second wipe waits for repair.** Two lost disks are outside the promises, so until every node reports full strength it is only a kill.
- **A crashed node fails the run.** In the first chaos run 14 of 15 nodes panicked, which showed only because the next fault named a dead node.
- **Entries come from the cluster.** I first ranked them in the replay. Within ten minutes the ranking for real clients changed, and the copy would have measured a client that nobody has.

## Can it tell?
`replay chaos --duration 40s`, seed 1, on `far-demo`, against binaries with one safety rule removed
(`go build -tags mutants -ldflags "-X 'tagalong/internal/node/mutant.active=NAME'"`). These five were all that I tried, once each.

| rule removed | the run failed with |
| --- | --- |
| request IDs are ignored | `at_most_once` in 20 groups, the most that a report lists |
| proof never runs out | `fresh` in 12 groups |
| site ignores the token | `causal_order` in 2 groups, `at_most_once` in 1 |
| read without confirmation | `one_owner` in 7 groups |
| letter is taken twice | the audit of the trades |

The real binary passed that run, and seeds 2 to 4 for 130 s each (51 to 61 faults a run, with 99.4% of calls or more answered).

## Causes of misses are inferred
At first "wrong place" meant that the nominal round trips alone exceeded 30 ms. Jitter and syncs add a few milliseconds, so a call with a 4 ms
detour that missed by 1 ms was put down to queueing. Now the detour is blamed if it decided the miss and outweighed the rest. "Far quorum" is
the weakest cause: a reply doesn't say which voter completed its quorum, so a call that queued for as long as a regional's round trip looks the same.
On a town that shared one disk it took 51,477 of 194,000 misses, with 2 of 96 edges out. It now also needs an edge near the owner to be out.

# Building a raid boss as a new user

The function was written from the tutorial and `go doc`, before the page on functions existed, and ran unchanged on its first
deploy. The crowd is 500 clients in one Node process: 2,000 blows a second on one strict group, and 500 watches of it.

| city | where the boss ended | a blow, median | p99 |
| --- | --- | --- | --- |
| `near-demo`, three runs | the regional where it was summoned | 21.7, 22.6, 29.8 ms | 60.1, 93.7, 102.5 ms |
| `far-demo`, one run | the crowd's edge, after one move | 14.0 ms | 37.2 ms |

Times run from each blow's scheduled moment, without radio. The machine was shared, with a load of about 20 on 32 cores, and the
crowd's own process used most of one core, so they are upper bounds. The books balanced in every run, and do in the test that
kills the owner in mid-fight.

What got in the way:
- **In the default city the boss doesn't move.** I took that for a bug. A regional is near enough there to be on time, and the
  planner then waits 40 s before it pays for a move. It is right, but a newcomer who came to see groups follow sees nothing, so
  the examples say `--city far-demo`.
- **Paying a crowd.** I didn't know how many messages one call may send, so the boss pays a hundred players at a time from a timer
  with no delay. The limit turned out to be 16 MiB of effects, far above 500 messages. The loop stays, because it fits any crowd.
- **Tokens for a load test** need the admin API, which the TypeScript client leaves out so that no phone is tempted. A small wrapper around `fetch` does it.

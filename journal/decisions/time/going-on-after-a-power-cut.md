# After a power cut, the time goes on from where it stood

## The problem

When every machine has booted, no monotonic clock has run through the stop. Clocks that went nine minutes ahead in a stop of one second read just as right ones do after a stop of nine minutes.
The cluster believed them for up to ten minutes, and so [ended keys and rang timers early](../../bugs/time/wrong-clocks-end-keys.md). Clocks that had missed the stop [let expired tokens in](../../bugs/time/frozen-node-takes-ended-tokens.md).

## The options

| option | verdict |
| --- | --- |
| Refuse what needs the time until `time accept` | Safe, and three lines. But after any power cut the game would stay down until a person came |
| Take the clocks, and put off every stored end by the stop | `Now` would be right at once. But guests store `Now` plus a length in their own values, and a wrong clock would end those |
| Go on from the stored time, and never catch up | Nothing is ever short. But the only way back to the date is `time accept`, which ends keys early by the whole lag |
| Catch up by an eighth, as after a small step of the clocks | A stop of ten minutes is made up in 80. Every auction in that while is a ninth short, though no clock was wrong |
| Lengthen each lifetime by what the catching up takes off it | The ABI gives most ends as dates, so the host can't tell a length from a date |
| **Go on, wait ten minutes, and catch up by a hundredth** | Chosen. A stop of 30 s is made up in an hour, and one of ten minutes in 17 |

No way that reaches the clocks can leave every length whole: the time must at some point run faster than the world's. So the choice is of a pace, and a hundredth is as much as the simulator lets a monotonic clock drift.
The wait means that nothing with under ten minutes to go is short at all, and that wrong clocks can be set before they are followed. With right clocks, what was set before the stop is never early.

A stop of over ten minutes still waits for the operator. Going on would be as safe, but `Now` would be hours behind for weeks.

## What goes by which time

| while the time lags | |
| --- | --- |
| Keys, timers, life spans, `Now`, and what clients are told | The cluster's time |
| Players' tokens | The clocks. An ended one gets 401, so that its client fetches another. A 503, as after a jump, would lock each player out for the length of the lag |
| A player's UUIDv7 | May be as far ahead as the clocks are, since a plain HTTP caller has no other time |
| A caller's time that matches the clocks | Shows no freeze, and proves none. Its write takes two witnesses, and not a whole poll. Its bounded read goes to the owner: a copy can't tell that caller from one that shows it to have been frozen for as long as the lag |

The only state is the date at which the time went on, which nodes pass on and store. The lag itself is always worked out from the clocks, so it is gone as soon as wrong ones are set.

## Nodes that ran on

If only the processes stopped, a regional's uptime has measured the stop, and there is no lag. Nor is there if a regional or two edges kept running.

But edges with batteries may be heard only after the regionals have gone on, as when a switch is slow to boot. They have the true time, and the clocks agree with them. The rule for frozen regionals would leap to it, and end all that was set since.
So the regionals wait up to 30 s for most of their edges. Those that return later step back, and a group that they wrote during the stop waits until the time has reached its own.

The same lag now follows [a freeze of the regionals](../../bugs/time/leap-after-a-freeze-ends-keys.md), if a node has written by their old time.

## Clocks with no battery

Such a clock goes on from a date that it saved, so by its account the machine booted within seconds of its last floor. A regional that sees this calls its clock *unset*, until it steps or the machine has run for five minutes.
While most regionals' clocks would have to include an unset one, players get 503. A regional that is given the time by a node which ran on has no use for its clock, so quick boots one after another stop nobody.

## Wrong guesses

- The last 10 s of a lag were first made up by an eighth. Two random seeds, with right clocks and a power cut of seconds, then had a life span end early.
- An earlier attempt judged tokens by the one edge that had run on. That edge steps back, and its evidence is gone. The boot itself is the better evidence.

## Tests

The stories of `time_boots_test.go`, with a mutant for each rule, and `TestTokensAndRequestIDsGoByTheClocksWhileTheTimeLags`. `TestSeedsWithWrongClocks` boots machines into clocks that are minutes ahead, or that missed the stop.

# Dates go only by a time that other nodes bear out

## The problem

[The cluster's own time](../bounded-and-causal/cluster-time.md) took a time that is behind to be harmless. It isn't: a node stores an end by such a time, catches up, and has passed it.
So a node that guessed low lost data, just as one that guessed high did. Nine bugs came from guesses, and from nodes that stayed sure of a time that others had left.

## The design

A date is stored or acted on only by a time that other clocks bear out. A node in doubt refuses that work, says why, and serves the rest.

| part | rule |
| --- | --- |
| The gate (`invoke/time.go`) | In doubt, a run is dropped if it has observed the time, or if its group may have work due. That is no failure of a timer or a message. Imports, patches, holds, migrations and deploys that lower a bound ask before they begin |
| Doubt (`clustertime/doubt.go`) | It begins at a start, at a step of the date ahead, after 8 s of pause or isolation, and when a regional tells another time. A poll that finds no dispute ends it |
| Witnesses (`clustertime/corroboration.go`) | A freeze of all clocks leaves no sign. A write whose caller's time matches the node's needs [one more node's](../../bugs/time/lagging-caller-hides-a-freeze.md). A write with none, or one that lags, awaits an edge's and a regional's answers. A call that is ahead awaits a whole poll |
| No guess (`clustertime/resume.go`) | A node without the time counts from its floor. After a stop of all, most regionals' clocks must agree that it took ten minutes at most |
| No way back | A node's time stands still where it would fall. A header names the era of its time, and goes back only in a later one (version 7) |
| Leaps (`clustertime/steer.go`) | Without most regionals, a node leaps only to a time that it has never had. One that it has left may be that of nodes which were cut off while it slowed |
| Cut-off sites (`copies/time.go`) | They go on with no witness, and [move their ends](../../bugs/time/cut-off-site-falls-behind.md) if their time then leaps |
| Tokens (`api/time.go`) | One that the regionals' clocks have ended gets 503, and one that has had a 401 keeps it |

A client's write that awaits witnesses [gives up its group's turn](../../bugs/time/fast-caller-slows-shared-group.md), and runs again. Any other outcome is held, as a slow run's is.

## What we didn't choose

| option | against it |
| --- | --- |
| Go on from the floor after a long stop | The later jump would end all that was set meanwhile. After a short stop it [now does, with no jump](going-on-after-a-power-cut.md) |
| Two times, one for ends and one for beginnings | Guests store `Now` plus a length in their own values |
| Witnesses for timers | Nobody sends a timer, so a freeze just before its run is like one just after |
| Witnesses for reads with no time | Such a read stores no end. At worst it is late, for a moment after a freeze |

## Wrong guesses

- Any two nodes of other domains were first taken as witnesses. A random take froze all three regionals, and they bore each other out. Hence one of each kind.
- A caller that was ahead first needed only those two. They may have been frozen with the node.

## Cost

- After a stop of every node for over ten minutes, calls that need the time wait for `tagalong time accept`. So they do after a short one, if most regionals' clocks disagree or have no battery, until those are set. `up` and `dev` don't wait.
- A node that starts, sleeps for a minute or has its date stepped ahead during a cut serves nothing that needs the time until the cut ends. After such a start it takes no player's token.
- A write that uses the time and brings none, as from `curl` or a message, waits one or two round trips to a regional. One from a caller that is over 2 s ahead waits for a poll, and those come at most ten times a second.
- If all regionals were frozen and the edges weren't, such calls are refused until the regionals' dates are set, an operator accepts the clocks, or the edges have slowed to them.
- A forwarded write carries its time, in five more bytes, and a header with a time has up to two more.

In the simulator's near city, a strict write takes 6.5 ms if it needs no witnesses, and 16.8 ms if it needs a regional. The rest has not been timed.

## What stays an assumption

[A witness that missed the same time as the node](../../bugs/time/lagging-caller-hides-a-freeze.md), and [the clock of a cut-off site](../../bugs/time/cut-off-site-falls-behind.md).

## Tests

Each rule has a mutant and a story, but for the tokens', which are in `api/time_test.go`. `TestSeedsWithWrongClocks` draws clusters, freezes, steps, cuts and boots with wrong clocks. It judges keys and timers at every level, life spans, `Now` and tokens by the world's true time. Its draws leave out the assumptions above.

# A causal write waits for two disks, and hurries no others

## The problem

A causal write is answered when its site and a buddy have it. But the site also pushed it to the owner at once, which committed it
urgently and fed every site: seven syncs, where the caller waited for two. Counting messages by kind showed more. Buddies were sent
only 119 of about 520 writes a second, since most sites were their group's owner, and such a site waited for the whole commit.

## What we did

Every site uses its buddy. Pushes leave every 200 ms, commit at leisure, and reach the other sites in periods of 400 ms that all of an owner's
groups share. So a write shows elsewhere after up to about a second, unless something waits for it:

| what waits | how the write is hurried |
| --- | --- |
| a call at another site, whose token names it | the owner asks the stream's holders, and that site then fetches the state for the next call |
| a player who has just arrived | its approach carries the token, and the site fetches what that names |
| a write whose buddies are down or overdue | the site pushes at once, and the commit is the second disk |
| the players of a site that is out | its buddy pushes at the verdict |
| a watch | the owner says so in its answers to sites, which then push every write for 10 s |
| a letter, a timer, an export | pushed, or asked for, at once |

One far metro on an 8-core virtual machine, `replay commute --size town --players 20000 --rate 3000 --duration 60s --seed 3`, one run each:

| | syncs a second | frames a second | causal writes on time | all calls | first calls at a new cell |
| --- | --- | --- | --- | --- | --- |
| pushed at once | 8,426 | 18,720 | 96.33% | 96.34% | 93.33% |
| at leisure | 6,771 | 16,149 | 98.50% | 97.55% | 95.61% |

We feared for the first call at a new cell, and for the `leave` at the old neighbourhood. In a later run (33,000 players, seed 4) about
95% of leaves ran at their entry, and 110 that went to an owner 3 to 6 ms away missed 3 times. Local writes took the radio, the
trip to the nearest other domain and 2.2 ms, at every edge. Their misses came in bursts on all nodes at once, so they are the machine's.

A site names its buddies when its stream opens, and had two. With two edges out at once, a site that lost both wrote through its owner, at
34 to 36 ms, for the whole outage. It now has three. Opening a new stream would do too, but a site that is itself being cut off sees the same signs, and would be left with none.

## Not done: a buddy in the site's own domain

It would be 1.5 ms away and not 5, and two disks are all that `yes` promises. But a domain that goes dark would take the last
writes with it, and every player who had seen one would be refused until it came back. Causal writes have 10 ms to spare as they are.

## Not done: new writes at a site that restarts while cut off

Such a site shows what it had, and refuses writes. A stream's positions must never be given out twice, and a node that hears from nobody can't
tell a restart from an old copy of its disk, nor whether it has already said that the stream is finished.

| option | against it |
| --- | --- |
| go on with the old stream | a write leaves for the buddy before it is synced here, so a position could get two contents |
| keep a spare stream open | an old copy of the disk would use it again, and its buddy would answer `yes` for writes that it dropped as repeats |
| write with no stream, and open one later | other sites couldn't tell from a token whether that stream is sealed or still to come, and the owner might have forgotten IDs that it repeats |

Each needs a new kind of token or record, for two faults at once in which the caller is told plainly and can use its standby.

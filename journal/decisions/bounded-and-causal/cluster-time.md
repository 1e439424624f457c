# The cluster keeps its own time

[A later rule](../time/a-time-that-others-bear-out.md) has replaced the guesses and the steps back that are described here.

## The problem

The time was the median of the regionals' wall clocks. Six bugs had each added a case to that: holdouts, spared keys, a stored correction, votes for unheard clocks, rechecks, and a drowsy state.
Two were still open. [A jump of every clock](../../bugs/time/wrong-clocks-end-keys.md) ended keys, and [slow clocks](../../bugs/disks/slow-half-wins-after-restarts.md) took the time back after a restart.

The first had a proof that no fix exists: to a node, clocks that go wrong look like slow ones that are put right. That is true, but the proof offered only two choices, to follow the jump or to stop.
There is a third. The cluster can go on by its old time, and let a person say which case it is. A time that is behind makes things late. One that is ahead loses data.

## The design

A node has a date, which runs by its monotonic clock, and is sure of it or not. Every answer to a probe tells both. A node that hears another time than its own polls its neighbours, and decides by those answers alone.

| | rule | without it |
| --- | --- | --- |
| **Running** (`steer.go`) | Regionals follow most of their clocks only within 10 s, and by an eighth of the time that passes | One bad time server ends keys. A step of 9 s takes a strict group's `Now` back |
| | Every node follows the median of the regionals' times. It steps ahead to that, but never back | A frozen node stays behind; frozen regionals take everybody back |
| | A later time that a minority keeps counts as far as most clocks bear it out | Frozen regionals stay behind after their dates are set |
| **Starting** (`resume.go`) | A node takes the time of the regionals that are sure, or else of two edges that agree | The regionals restart into a jump |
| | Failing that, a regional that hears most of the others takes the latest time that most clocks have reached. It first waits 2 s for neighbours that are silent | The first to boot sets the time, however wrong |
| | Syncs carry the time as a floor. Clocks [far below](../../bugs/time/guesses-of-the-time-end-keys.md) the highest floor of a regional, or of two edges, have no vote | Slow clocks take the time back |
| | A regional reads every regional's clock, and not only its neighbours' | One metro's time server outvotes the other two there |
| | A new cluster waits for three regionals | The founder's wrong clock stays for good |
| | For its first 10 s a node does step back, to the time of most regionals | Regionals that have heard different clocks stay apart |
| | A pause of over a minute makes a node unsure too. Its old time then stands for its clock | One machine's wrong idea of its sleep ends its groups' keys |
| **Accepting** | The command raises a generation in the root. Every node then drops its time and its floor, and starts as above | |

Each rule has a mutant, and a story that catches it, in `jumps_test.go` and `resume_test.go`. `TestWrongClocks` runs real processes, built with a clock that a file shifts.

## What we didn't choose

| option | against it |
| --- | --- |
| A floor 10 s ahead of the time | After a quick restart of all, right clocks are below it. The time would jump up to 10 s ahead with no clock wrong, or the cluster would wait that long |
| Floors on regionals alone | Groups on edges go on while the regionals are down, and their time then goes back |
| Always the latest time that any regional has | It is the simplest, and never goes back. But one regional whose clock is slewed fast while it is cut off takes the whole cluster ahead |
| The time that has run longest wins | A monotonic clock that leaps is both ahead and the oldest |
| Edges' clocks may hold a start back | Boxes with no battery boot with the time of their last stop, just above the floor. Every power cut would leave the cluster behind |
| Keep the latest reading of each regional | Those are up to 96 s old at a resting node, and the time moves by 12 s in that long. It was also what needed the drowsy state |
| The command stores the new time itself | A regional that is down would apply it late. A generation can be learnt at any time |

## Wrong guesses

- A poll was first cut short when a starting node's 2 s ran out. One that had just begun then ended with no answer, and the node went by its own clock.
- A regional that had booted alone, with its clock ahead, ended a key in the moment when its peers came back. A guess now counts only if another node had a part in it.
- A node was never to step back. In 9 seeds of 5,090, four regionals with wrong clocks founded a cluster, and one decided when it knew of only three. It stayed ahead of the others for good.
- The command first raised the generation that its node knew. At a node that had been cut off, that changed nothing.
- The API added an offset to the machine's date. A step between two turns could end a token, so it now adds to the monotonic clock.

## Cost

- A cluster whose clocks were truly slow, or whose machines were all frozen, stays behind until the command. `up` and `dev` accept any jump by themselves.
- An idle regional syncs every 5 s. Edges sync for the floor only when their clocks go ahead, or come back.
- After a start or a pause of every node, calls wait 2 s if a regional's neighbour is out.
- While the time is ahead of the clocks, a bounded read with the cluster's time goes to the owner: a caller may go by either, and only its time can expose a frozen copy.
- Keys are no longer spared on the disk. That had still helped if every node restarted, and the regionals' clocks were ahead but an edge's was right.

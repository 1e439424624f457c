# A removal that failed, and happened anyway

## The problem
With one regional destroyed and another restarted, `remove --dead` failed with `no_quorum`. The operator started an empty machine
under the name, as the manual said. It came up as `removed`, and every group stayed on two disks.

The root's owner had taken the write, and couldn't commit it. The empty machine let the restarted one vote again, the write committed,
and the join followed it. So the removal was not late in the root's order: it came first. My first idea, to have the request
name the disk that it means, would have changed nothing here.

## Options

| option | against it |
| --- | --- |
| name the disk and the standing that the request saw | stops a request that a paused entry delivers late, but not this |
| let a new disk undo a removal | a removed node that is still running empties its disk and joins again, and would undo its own removal |
| remove in two writes, the second to confirm | the second can hang in the same way |
| a deadline in the request | the write ran in time; only its commit was late |
| read the root first, and write only if that works | a quorum can still be lost between the two |

The first and the last were built, and the simulator has a story that fails without each. A root with no quorum now refuses, and
nothing lands later. If the quorum goes in the moment between the read and the write, the command says that the outcome is unknown.
The removal may then still come just before the join, and `status` advises `drain --undo`.

## Drains
`drain` set the standing first and looked at the node second, so a refusal left it draining, even a node that had been removed.
It now looks first, and calls off a drain that it began and can't finish. The root refuses to drain a removed node.

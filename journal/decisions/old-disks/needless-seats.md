# A slow scrub for seats that were never told

A node that loses a seat is told so by the owner, who keeps the news on disk until it is heard. That disk may be lost first; or the node's own may go
back to a time before it heard. The seat then stays, voting in nothing. One simulated seed in 12,000 showed it, so the simulator had excused runs that lose a disk.

| option | against it |
| --- | --- |
| keep the debt in the group's header until it is paid | the group is unsettled, and wakes, for as long as the node is out; and it doesn't cover an old copy |
| every node audits all its seats after each lost disk | tens of millions of directory reads at full size, just when repair needs the directory |
| **a pass at one seat a second, after each start and each lost disk** | an edge with 50,000 seats takes 14 hours, which costs only their disk space |

Only the last was built, and the simulator now demands tidy disks in every run. My first story for it passed without the fix: the teller was among the
stale seat's voters, so its loss began a repair, which found the seat. The teller must be a node that the seat never heard of.

The scrub has since been [sized to end within about four hours](repair-at-size.md).

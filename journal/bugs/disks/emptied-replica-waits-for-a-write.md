# An emptied replica was copied again only after a write

**Found by** a seed with two bad disks, in a review of the stories that had come to expect a copy where they had expected a wipe. All of those damaged an owner, or went on to a takeover.

**How it showed.** A follower lost a request's record, and [emptied its seat](../security/stolen-edge-empties-every-node.md). While nobody wrote to the group, it stayed a replica short, and `status` stayed unhealthy.

**Cause.** The seat promises a higher round, so that the owner's next update deposes that, and the next owner copies the state. But an owner sends nothing to a seat that it takes to hold all.
The seat touched the owner every 3 s, and the owner confirmed itself with nearer seats.

| option | verdict |
| --- | --- |
| The seat tells the owner once | That can be lost |
| It asks a voter to stand | It has forgotten the voters, and the directory may have no entry for a minted name |
| An owner sends an update to every seat that touches it | One more for each wake of a follower, in every group |
| **An emptied seat's touch names its promise. An owner below that sends it an update** | Chosen. The touch is repeated anyway, and the owner goes by the seat's answer, not by the call |

**Test.** The story "a replica that is never called restarts with a request's record missing".

# A move that dropped a dead backstop stopped its group

**Found by** a second reader (a model), before any release had backstops.

**How it shows.** A group's backstop dies, and two of its voters' machines crash and start again. Later a third voter goes out. A change of replicas then drops the backstop and keeps that voter. The group stops with four of its five voters up, until the fifth is back. Nothing is lost.

**Cause.** The header lists a dropped backstop among the former voters, so that it is released. But that list also names the witnesses whose word a restarted voter needs. Without the backstop's, the two vote only warily, which counts only once every voter has answered. So the new config never commits.

**Fix.** No change drops an unretired backstop while it keeps a voter that is out. The first rule covered only a change of the backstop alone, and a joint config went round it.
A list of its own for dropped backstops would remove the cause, but every header would pay for it.

**Test.** The two stories that begin "a backstop dies".

**Cost.** Such a change waits until the voter is back, or is replaced too. A voter that goes out in the moment after the change can still stop the group in this way, as it would have if the regional had voted.

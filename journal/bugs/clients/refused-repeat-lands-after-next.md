# A repeat that failed as unknown was never settled

**Found by** an independent tester (a model), working on the clients.

**How it showed.** An app closed with two unsaved writes, and repeated them in the next cell. The first was refused, as `unknown`, and the second saved. After the cut the old site committed the first, on top.

**Cause.** A client reported a call under its caller's ID as unknown, but kept its place in the line only if one of its own attempts was in doubt.

**Fix.** Unless the group is known to be strict or bounded, such a call is given up like any other of unknown outcome, even if it was never sent. For that it needs its place, so it is sent during a pause for overload too.
If the function has refused it, it is called off and not run again, since the manual lets its caller take that refusal for the end of the matter.

**Test.** The conformance story "a repeat that fails is settled before the next write". `TestARepeatIsNeverSaidNotToBeApplied` and its twin in TypeScript forbade this at any level, and now do so for strict groups.

**Cost.** In a causal group, the write after a failed one with the program's own ID takes a round trip more. If the function refused that, it also waits while a site that may hold writes is out. Calls whose IDs the client makes pay nothing.

# A call-off under a method that had become a read fenced nothing

**Found by** an independent tester (a model), working on the clients, with all three.

**How it showed.** A write to a strict group timed out while the network held it. A deploy had turned another method into a read, and the client still took that for a write.
It called the first write off under that method, got an answer, and had its next write saved. The delayed one then arrived, and replaced it.

**Cause.** Entry and owner asked only whether the method writes now. So the call-off ran as a read, whose answer looks just like a fence's.
A causal write that was given up after its own method had become a read met the same fate.

**Fix.** An entry sends every given-up call to the owner. The owner fences it off if any version has let that caller write with the method. This mends apps that have shipped too.

Two other ways were rejected. A 404 would make the client fail the sound call that lent its method. A fence under any method at all would let a mere reader store records in a group.
Such a call-off gets `no_quorum`, since the owner may only be behind, and the client tries again.

**Test.** The stories "a strict write is called off under a method that has become a read", and the four beside it.

**Cost.** None for ordinary calls. During an upgrade the fix holds once both the entry and the owner have it.

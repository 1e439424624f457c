# A sender that a restore kept dropped a message that it had undone

**Found by** reading the code, and shown in the simulator.

**How it showed.** A message ran just before a restore, and its answer was slow. The restore saw that the sender still had the message, kept that group, and turned the receiver back. The answer then came, and the message was gone from both.

**Cause.** A hold stopped new attempts, but not the end of one that was under way.

**Fix.** A sender ignores an outcome if a restore has reached it since the attempt began, and makes the attempt again after the hold. Asking only whether it is held would miss an answer that outlasts the restore.

**Test.** The story "a kept sender hears late of a letter that a restore has undone".

**Cost.** Two reads of a key for each attempt.

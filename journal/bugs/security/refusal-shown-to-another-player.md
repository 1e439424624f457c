# A player was shown another's refusal

**Found by** an independent tester (a model), working on functions.

**How it showed.** Bob's firm write was refused. Mallory sent a write under his request ID and nonce, and got the text meant for him. She could also fence off his call by giving it up.

**Cause.** A fence's key was a hash of the request ID and the nonce, and named no caller.

**Fix.** The player is part of the key. The old hash was XORed with the nonce, so a player who chose her nonce could have reached any key; the new one is SHA-256. Fences of earlier releases name no caller, and are still read at their old keys, since a later write may have run on their word.

**Test.** The story "a player uses the request ID of another's fence".

**Cost.** A second look-up where an ordered write finds no fence. A player's fence from before the upgrade answers anyone for its last ten minutes.

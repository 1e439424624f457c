# One write that needed the owner stopped a player's local writes

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A player with local writes walked to the next cell, and made an add. It ended `unknown`, and her portable writes then failed until the cut healed.

**Cause.** The owner held the add for her sheet until its entry gave up, so it was in doubt. Only the owner could settle it, and that waited for the sheet again.

**Fix.** The owner refuses such a write at once if the site is out, and otherwise at half its time. While a session names a sheet, the clients give each attempt at least 125 ms, since their last ones had too little to hear a refusal.

**Cost.** Such a call may end 125 ms after its time limit. A write that is truly in doubt still holds up later ones.

**Test.** The story "the owner refuses a write whose session is at a cut-off site", and the conformance story "a write in a cut leaves its entry time to refuse it".

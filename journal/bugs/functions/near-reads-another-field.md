# `Near` placed a value by another field than its `lat`

**Found by** an independent tester (a model), working on the clients and the SDK.

**How it showed.** A script checked a player's `lat` and stored the argument, which also had `Lat`. The value was then found 490 km away.

**Cause.** Names were matched in any case and the last won, as in `encoding/json`.

**Fix.** The exact names win. Another case counts only if they are absent, which Go's untagged structs need.

**Test.** `TestOtherSpellingsOfAPositionCountOnlyAlone`. The fuzz test holds both readers to one that decodes into a map.

**Cost.** None.

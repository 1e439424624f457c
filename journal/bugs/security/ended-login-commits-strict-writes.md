# Strict writes under a player's withdrawn login committed when a cut healed

**Found by** a developer (a model). It is what [the owner's check of credentials](ended-token-commits-strict-writes.md) left.

**How it showed.** While an edge is cut off, the players' settings drop a login key, or the admin token is rotated, which ends development tokens. That edge still admits those players' calls. Those that are waiting when the cut heals, for a minute at most, run at an owner that knows better.

**Cause.** A call names its player, but not the key that signed its token.

**Fix.** A player's call carries a hash of its token's issuer, audience and key, and the catalog's version when its entry learned those rules. An owner whose rules are later, and lack that signer, answers 401. An owner that is behind refuses nothing.
It rides in the field of the admin's credential, under a name that the fifth release finds no fault with, so no message changes. By arithmetic that is about 12 bytes on a forwarded call.

| not chosen | because |
| --- | --- |
| The settings' version alone, and an owner with later ones sends the call back | Any change of a limit would hold up every player of an entry that is behind |
| A hash of all the keys | To add a key would refuse the old one's players for a moment |
| The key itself, if it was fetched from a URL | Nodes fetch at different times, so an owner could refuse a new key. Such keys counted by their URL, until they [got a date](dropped-url-key-still-writes.md) |

**What is left.** Such a call can give birth to an empty group, since the directory is not told the credential. That is listed with [the cut-off node](cut-off-node-takes-ended-tokens.md).

**Tests.** `TestNoWriteUnderAPlayersEndedTokenCommitsWhenACutHeals`, and `TestASignerEndsOnlyWithItsKeyItsIssuerOrItsAudience`.

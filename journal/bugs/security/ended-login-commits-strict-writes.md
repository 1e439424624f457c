# Strict writes under a player's withdrawn login commit when a cut heals (open)

**Found by** a developer (a model). It is what [the owner's check of credentials](ended-token-commits-strict-writes.md) left.

**How it shows.** While an edge is cut off, the players' settings drop a login key, or the admin token is rotated, which ends development tokens. That edge still admits those players' calls. Those that are waiting when the cut heals, for a minute at most, run at an owner that knows better.

So do the admin's and servers' calls below cluster version 7. At any version, such a call can give birth to an empty group, since the directory is not told the credential.

**Cause.** A call names its player, but not the key that signed its token.

**Fix to try.** Have a call carry the version of the settings by which its token was checked, and have an owner with later ones send it back for another check. That makes every player's call wait for an entry that is behind, so it needs care.

**Test.** `TestNoWriteUnderAPlayersEndedTokenCommitsWhenACutHeals` is expected to fail.

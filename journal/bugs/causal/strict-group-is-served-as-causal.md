# An entry served a strict group from a causal copy

**Found by** an independent tester (a model).

**How it showed.** An entry with HTTP callers was killed and restarted. It then answered a strict group's reads from a copy, marked them `causal`, and missed acknowledged writes. The group's function was causal, or some caller had sent a causal group's token.

**Cause.** An entry opens a site on a guess at the level, while the first call is on its way. Only the owner's answer checked the guess. A snapshot that came first was stored as causal, and the next run no longer knew that it had guessed.

**Fix.** A copy whose header has another level than its own is dropped, when the state arrives and when a node starts, since disks may hold such copies. An owner also feeds no copy of a strict group, which protects entries of the earlier release.

**Test.** The story "an entry guesses that a strict group is causal, and restarts".

**Cost.** None.

**What we got wrong.** We expected the same story to fail for a bounded group. It passed before the fix too: such a copy holds only the values, and so fails a causal copy's checksum at start.

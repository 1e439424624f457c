# A bounded read at the owner showed a key as expired beside its renewal

**Found by** an independent tester (a model), trying to break [the strict fix](expired-key-comes-back.md).

**How it showed.** A slow write began just before a key's end, and renewed it. Bounded reads at the owner meanwhile showed it gone: a state that the group never had.

**Cause.** Only strict reads were held at a slow write's time.

**Fix.** Bounded ones are too.

**Test.** The story "a key ends while a slow write renews it" now draws either level.

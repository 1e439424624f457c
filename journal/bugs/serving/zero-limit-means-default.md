# A limit of 0 meant the default

**Found by** an independent tester (a model).

**How it showed.** `tagalong players` with limits of 0 exited 0, and raised them to their defaults. `boundMs: 0`, `--ttl 0`, `--cores 0` and others did likewise.

**Cause.** Zero is how these are stored or passed on when they are left out.

**Fix.** It is [refused where it is typed](../../decisions/clients/typed-settings.md#zero).

**Test.** `TestALimitOfZeroIsRefusedAndNullIsTheDefault`, `TestNoFlagTakesZeroForItsDefault` and `TestWhatOperatorsTypeAndReadIsTakenAsMeant`.

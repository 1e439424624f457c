# The shop never asked the store again

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** The store refused a pending purchase once. No later `redeem` granted it.

**Cause.** `redeem` asked only if the player had no claim, and a refused claim stayed.

**Fix.** It asks until the claim is paid. A late answer leaves a paid claim alone.

**Test.** `TestAPurchaseThatTheStoreConfirmsLateIsPaidOnce`.

**Cost.** Each `redeem` of an unpaid receipt is a request to the store.

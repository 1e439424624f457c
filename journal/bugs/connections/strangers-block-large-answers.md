# Strangers' unread answers got players' large ones refused

**Found by** an independent tester (a model), working on access.

**How it showed.** 400 connections asked for `/openapi.yaml` again and again, and read nothing. Every read of 78 KB got 429.

**Cause.** An account with no player stood for the admin and for a stranger alike.

**Fix.** A stranger pays only from the strangers' budget. Stalled servers could fill the same room, and now meet [ceilings](../../decisions/overload/budgets-cost-their-largest-holders.md) and eviction.

**Test.** `TestStrangersUnreadAnswersTakeNoRoomFromPlayers`, `TestStalledServersMakeRoomForALargeAnswer`.

**Cost.** `/openapi.yaml` may get 429 while strangers fill their budget.

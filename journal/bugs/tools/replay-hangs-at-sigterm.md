# A replay took minutes to end after SIGTERM

**Found by** a developer (a model), in a `park` that had collapsed, at 4ac7e012.

**How it showed.** The process outlived its signal.

**Cause.** The replay closes its phones' pools one after another. At that release, closing a pool tried for 3 s to save each client's `local` writes, which fails while their site is cut off.
We repeated it with 2,000 players: it took 39 s to end, and logged one phone's unsaved writes about every 3 s.

**Fix.** None was needed any more. Clients no longer keep such writes, so closing a pool waits for nothing.

**Test.** The story in `e2e/replay_test.go` that interrupts a run during a fault. It has no phone with unsaved writes.

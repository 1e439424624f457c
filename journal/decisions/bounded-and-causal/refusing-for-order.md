# What it costs to keep local writes in order

Three wrong answers need local writes: [a reader goes back](../../bugs/causal/reader-goes-back-beside-a-retried-put.md), and [a shared ID or a resent write shows without its cause](../../bugs/causal/causal-limits.md). A review said that refusals would prevent them. We built two rules (`experiments/causal-refusals/refusals.patch`).

- **IDs.** A cut-off site runs only first attempts that are marked fresh. While a site is out, so does the owner.
- **Causes.** A cut-off site refuses a write whose session names another player's unsaved one.

Six nodes ran as real processes, with one edge cut off. Each count is of 20 ordinary puts that were answered.

| | as built | IDs | causes |
| --- | --- | --- | --- |
| A reader beside a retried put sees | `bob`, `ann`, `bob` | `bob` throughout | `bob`, `ann`, `bob` |
| A shared ID shows without its cause | yes | no | yes |
| A write is taken on another's unsaved one | yes | yes | no |
| Puts with an unmarked ID, at a sound edge | 20 | **0** | 20 |
| The same at the cut-off edge | 20 | **0** | 20 |
| Puts marked fresh, at either | 20 | 20 | 20 |
| Two players take turns at the cut-off edge | 20 | 20 | **3** |

We also played `flaky` once each way, for 60 s on `far-6-dense-2ms`, with 3,000 players who use the Go client. Of 28,213 causal writes, none failed as built, and 89 with the rule for IDs. That rule went by failure verdicts. A sound one would need each site's word, and cost more.

**Decision.** Each rule prevents its cases, and each refuses ordinary calls for as long as one edge is out. We kept neither. A function that prefers refusals declares no local writes, and then only the cut-off site refuses.

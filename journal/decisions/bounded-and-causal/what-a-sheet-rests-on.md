# A sheet says what it rests on

Four bugs dropped a site's sheet though nothing had come between: [later code's](../../bugs/causal/earlier-sheet-drops-later-codes-sheet.md), [a deploy that was taken back](../../bugs/causal/rolled-back-prefix-drops-sheet.md), [a deploy in a long cut](../../bugs/causal/deploy-in-long-cut-drops-local-writes.md), and [a time that was put back](../../bugs/time/time-put-back-drops-local-writes.md).
In each the group asked when the sheet began, for want of knowing what it relied on. A sheet now carries its *terms*, and a change shuts it out only if it breaks one.

| term | takes the place of | is broken by |
| --- | --- | --- |
| Its code's layout: a hash of its local keys, migrations and hook | a range of versions, with no gap and none later than the group's | a writer of another layout |
| Whether only players wrote, and the version that wrote its copy | its list of IDs, and the group's records of them | a later version that decides a player's call of one of its methods as no site could |
| The generation of its site's time | an era for each stamp that is taken back | such a stamp, in a later generation |

A site and its owner still judge alike, from the state alone. Asking the catalog would have failed at a site that has yet to hear of the version that wrote its copy.

## Players' sheets

A player's portable write is to her own key, stamped by its ID, under any code of one layout. So if new code has run the same request, and portably, the stamps make that as harmless as with no deploy. The group keeps one number for each method: the last version to have decided a player's call of it otherwise.

[The model](../../../experiments/sheet-model/README.md) has seven new scenes, and shows what each condition prevents:

| without it | steps |
| --- | --- |
| No other version has run or fenced off such a call as only an owner can. Else a request takes effect twice | 5 |
| No given-up write has been settled by its age. Else it shows after its client's next | 9 |
| A merge with no list expires its IDs at once. Else a replaced write runs after its client's next | 8 |

The model has no values. New code may store another value for the same request, and a reader of the sheet would see both. So a key that has the write's stamp and another value is a clash too. If either side has replaced that write, no session can see both. A sheet that fails these tests is judged by its IDs, as before.

## Wrong guesses

- That a stamp which is taken back need only shut out some sheets. The owner must also stop running expired writes from before it, as after a deploy, and a site must not settle a write by that stamp.
- That a sheet's write of such a key could simply lose. Its client's earlier write may be the one that it loses to.

## Cost

Cluster version 9. A group with local keys stores some 50 bytes at its first write, and a refused ordered write there stores two records. A player's write that isn't portable reads one more key, and writes it once for each version. A portable write at the owner does nothing more.

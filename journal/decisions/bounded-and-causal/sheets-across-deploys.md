# Saving a sheet after a deploy

Any change of code [dropped every sheet](../../bugs/causal/deploy-drops-local-writes.md). The one reason was that new code may write another key under the same request ID, so that a request counts twice. We now test for just that.
Each rule below was searched in [the model](../../../experiments/sheet-model/README.md) first.

| option | what goes wrong |
| --- | --- |
| Let a sheet pass any deploy with no migration | A request takes effect twice |
| List only each key's last ID | The repeat of a replaced write runs under the new code |
| List all, and look only at the records that the group still has | It may have forgotten the other code's run |
| Leave the era's mark as it is at the merge | An expired write that was given up runs again |
| Count only records as a clash | A write that new code has fenced off shows after its client's next |
| Count every fence | A client that calls a write off, as it may with no deploy, would cost others their writes |
| **List all. Note those with no record, and fences but call-offs, with their version** | Nothing |

A note is not a record with no result. That would answer a replaced write's repeat with `request_expired` within the promised minute, with no deploy at all.

## A long list

| option | what goes wrong |
| --- | --- |
| Trim the IDs that are over 68 s old, and refuse writes when there are none | A tile with 1,000 writes a second stops 16 s into a cut |
| **Give the list up at 16,384 IDs** | Such a sheet passes no change of code, and the guess at its IDs stays in the code |

The model showed that a sheet with no list must also not follow a merged sheet of other code, nor be followed by one.

## Cost

Cluster version 9. A local write takes 16 more bytes and one more key on its site's disk. A merge stores a record for each replaced write, so the largest is some 1.3 MB. The simulator took 135 ms to play that one on all its nodes. After a deploy, a refused ordered write in a group with local keys stores two records.

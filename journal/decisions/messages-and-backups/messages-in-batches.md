# Messages in batches

## The problem

One group could send another 50 to 100 messages a second. Each took a confirmed read at the sender, a trip to the receiver, a commit there and a commit of the outcome.
A raid that reported 200 hits a second filled its 8 MiB and refused its players, while `status` said that nothing was wrong.

With a cycle of about 15 ms nearby and 75 ms between metros, 5,000 a second needs 75 to 375 messages in each.

## Options

Only the last was built. The others fell to argument.

| design | why not |
| --- | --- |
| A window of single attempts | A frame and an answer for each message, and the receiver must put them back in order |
| A batch under one number, run as one write | One refusal or slow run holds up all, a node's turn has no bound, and receipts, backups and restores must all learn of half-taken batches |
| **The attempts that would follow each other anyway, sent together** | Chosen. Each keeps its number and its outcome, so the receipt is unchanged, and each letter is an ordinary call through the intake |

## Two wrong guesses

*The receiver can chain attempts by their numbers: run one if the receipt shows the previous one.* Numbers may have no gaps. Letter 2 bounces under 11, and runs under 12.
A late copy of the batch takes that for letter 3's run, and runs letter 4 under 13, which the sender has since given to letter 3. So a later attempt runs only within the call that has just run the previous one, under the same ballot. A repeat only learns how far the batch has come.

*The sender needs no record of a batch.* That holds only while nothing has failed: a retry takes the next number, which a letter of the batch may have used. Sending singly beside a failed letter
would have let one poisoned message slow a pair for good. So the channel stores the batch's last number, in the write that takes in the previous outcome. It costs no extra commit, and it is the one place that the cluster's version guards. The first letter after a pause still goes alone.

## Figures

All nodes shared two cores of a busy machine.

| run | before | after |
| --- | --- | --- |
| 200 calls a second for 30 s, each sending 4 KB to one receiver | 76 a second arrived, and 1,655 of 6,000 calls were refused | 200 a second, and none refused |
| `BenchmarkMessagesBetweenAPair` in `e2e`: bursts of 20,000 small messages in `far-6`, three runs | not run | 16,900, 16,700 and 15,500 a second |

## Backlogs

A count in the header would have cost every write some bytes. A group with letters wakes every second in any case, so its owner counts them then, up to 10,000, and about one group a tick when there are many.
At first `status` still said nothing: only a test called the code that words the problem. A search for unused code found that, and the test now runs the whole diagnosis.

## A receiver that is gone

A letter may name a method of its sender. If the receiver has been deleted, and its remains show that the letter never ran, the write that drops the letter sends the group a letter of its own. So it is exactly once by the usual rules.
Without such a method the letter is still kept: dropping it unasked could lose an item.

# Every write looked in Pebble for a fence that was never there

## The problem

A write with a nonce must check for its caller's fence against all IDs. That fence is a request record, and the store's cache left all records out, since they are many and seldom read.
So each write of a real client made one seek of Pebble, in vain, on the loop. That was 3.5% of one profile. The counted budget missed it twice over: its writes had no nonce, and it didn't tell a cached read from a seek.

## The options

| option | against it |
| --- | --- |
| A bit in the header says that the group has such a fence | Earlier releases have stored fences with no bit, and archives bring more. So the bit must say that there is none, which takes a scan to set, a cluster version, and care at every place that installs keys |
| The owner remembers that there is none | The same care, and a seek after each eviction or move |
| **The cache's pages end one byte later** | The write still hashes the fence's key |

These fences sort before all other records, at `t\x00`. A page knows that a key is absent, and is written through, so nothing above the store changes. It works before an upgrade is finished, too.

## What it gains

Counted by `go test ./internal/tools/callcost -bench . -benchtime 5000x`, in seeks of Pebble for each call:

| | before | after |
| --- | --- | --- |
| the game's mix | 0.540 | 0.048 |
| a strict write | 1.002 | 0.002 |
| a bounded write | 1.030 | 0.036 |
| a causal write | 1.000 | 0 |

**No gain in CPU could be timed.** In `steady` on `far-9-dense-2ms`, at 3,150 calls/s for 12 s, a call took 685, 703 and 650 µs before, and 689, 709 and 665 after. The builds took turns, with 3% stolen.
Pebble holds little in so short a run, and its data were in memory. A long run, whose seeks open more tables, was not timed.

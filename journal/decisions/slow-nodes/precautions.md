# Precautions give way on noisy hosts

## The problem

Some work only guards against a rare late call. It was all priced on quiet hosts, where work is nearly free. Where a tenth of calls are late, any work makes more of them late.

## What each mechanism buys there

Real processes: `commute` on `far-16-dense-2ms`, 8,000 calls/s for 60 s, with the nodes on seven cores that they kept 80% busy. Each node was stopped for a tenth of its time, for 1 to 30 ms at once, and one time in a hundred for up to 150.
Three cities played at once, on cores of their own, and one of them was unchanged. Each cell is a seed: the share on time in percent, unchanged and without the mechanism. Under 0.7% was stolen, but 1.8% for the cells marked *.

| without | | | | frames a call | CPU a call |
| --- | --- | --- | --- | --- | --- |
| the pulse | 86.0, **87.4** | 87.1, **88.1** | 88.2, **89.1** | -2% | -1.5% |
| handing groups back | 74.0, **75.6*** | 84.0, **84.8** | 86.0, **86.3** | +2% | 0 |
| spares | 74.0, 73.9* | 84.0, 83.4 | 86.0, 85.7 | -18% | -3% |
| spares and hedges | 86.0, 83.6 | 87.1, 84.4 | 88.2, 85.4 | -26% | -5% |

We had meant to give spares and hedges a budget. But their frames are cheap and they pay, even on full cores, so they stay as they are.

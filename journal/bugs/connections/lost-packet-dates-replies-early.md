# After a lost packet, the generator dated replies too early

**Problem.** The generator [dates a reply by the kernel's stamp](../../decisions/measuring/generator-on-a-beat.md). A read gets the stamp of its last segment, which we took for the latest. But a segment that comes after a lost one waits for the retransmission, and keeps its own stamp. With one segment dropped by a socket filter, both replies were dated 207 to 213 ms before they could be read. So late calls would have counted as on time. Only runs that lose packets on the way to the generator are concerned.

| option | verdict |
| --- | --- |
| Ask `TCP_INFO` at each read | Not built: a system call more, and its times are in ticks |
| Date by the read | Not built: it adds half a beat, and the generator's own delays, to every call |
| **Date no reply before the last beat at which its socket had nothing** | Chosen. It changes no date where nothing was lost. After a loss, a reply can still be early by the time between two beats |

**Test.** `TestAReplyThatWasLostIsTimedFromItsRetransmission`.

# Small guests stay in the turn

**Problem.** A loop over 90% busy sent every guest of over 20 µs [aside](../call-cost/all-cores.md#guests-aside). That mark was set with a counter, whose warm guest takes 4 µs.
The game's guests take about 30 µs, so in a crowd nearly all went aside, though together they were a quarter of a core. Each such call waits for another turn, and the copy of its values and the hand-over take back most of the gain.
In `steady` at 20,000 calls/s on `far-6-dense-2ms`, with the rule switched each second, 3.9% of calls were late. With no guests aside 2.1% were, for 13% less CPU.

| option | verdict |
| --- | --- |
| No guests aside | No: they double the peak of a studio's functions, and lanes can't share one hot group's reads |
| A higher mark | No: a studio's guests take 60 µs, and a quicker machine would put them under any mark that a slower one's samples must stay under |
| Only slow guests, and those of hot groups | Two rules and a table of groups, for what the next row says in one |
| **Only while such guests take over half a core together** | Chosen. Slow functions and one hot group both get there. A loop that is full of other work doesn't |

Calls count wherever they run, so stepping aside doesn't end itself. Calls of over 250 µs still step aside on any node once they have had their share of the turns.

## The result

On 14 cores of a virtual Xeon, with 6 to 13% stolen:

| | before | after |
| --- | --- | --- |
| late in `steady` at 18,000 calls/s on six edges, the rules taking turns of 1 s for 30 s, % | 1.98 | 1.38 |
| `bench edge/go --duration 4s`, calls/s (run before, after, after, before) | 21,446; 21,660 | 20,731; 20,678 |

The peak is 4% lower in both pairs, on as many cores. We have not traced that.

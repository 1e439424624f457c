# A checker that copes with hot groups

## The problem
A town run records millions of operations, and its busiest groups have hundreds of thousands each. Porcupine keeps a bit set of
the whole history for every state that it visits, so its memory grows with the square of the length: by arithmetic, 1.25 GB at
100,000 operations. A write of unknown outcome is an operation that never returns, and it tries those first, so k of them cost up to 2^k.
Neither figure was measured; they come from reading its source, and ruled out handing it a group whole.

## What was built
- Every sample method touches one key or reads them all, so a group splits by key. That alone would lose the atomicity of `list` and
  `dump`. Versions restore it: they put all answers in one order, which is checked against real time in one pass.
- A bounded read is a linearizable read whose start is moved back by the bound. So two levels share all their code.
- Unknown writes are not operations. They live in the model, and are used only when an answer doesn't fit.
- A long run of answers with nothing between them is one operation to Porcupine.

`TestAgreesWithPlainPorcupine` compares all that with Porcupine alone on 4,000 small histories, at least 500 of each verdict.

## What went wrong
| guess | what happened | now |
| --- | --- | --- |
| Vector clocks stay sparse | One causal register with 333,000 operations from 400 clients ran past a minute, since each overlapping write is a chain of its own. Ten million operations ended undecided | A past keeps the latest 256 such writes: 41 s on four cores, and 20 s after cheaper tests for precedence (31 s later, on a busier machine) |
| Clients retry, so unknown writes are rare | An overloaded town run had 1,311 in its bounded groups, and five groups timed out. Sharing adds out among a counter's jumps is a partition problem | A fixed effort in three orders, then a loose check: each answer alone, and the sums. A generated 200,000-operation group under storms takes under 1 s. The report counts loose groups |
| Trying every chain of unknown `cas` calls is cheap | 50,000 operations under storms ran past 15 s | Each value is reached one way when there are more than 12 offers: 8 to 9 s |
| Equal times mean concurrent, which is harmless | In the simulator a call began in the instant that the last one ended, so a plain stale read passed, and two mutants with it | The simulator starts calls a nanosecond later |
| An epoch of zero means "not reported" | A mutant that never raised the epoch passed | The simulator demands an epoch |

The alternative to the loose check was to go on reporting those groups as undecided. That is the purer answer, but it fails every
overloaded run for no fault of the system. What the loose check gives up is a fault that is exactly hidden by writes nobody saw the end of.

## A starved cluster
A 75 s commute whose nodes were starved of CPU for 20 s left 1.7 million operations, with 29,530 unknown writes. Its check was killed after
8 minutes on four cores, at 7.7 GB. The slow calls were not the cause. In 33 score groups, 49 to 82 reads from before the first write had
version 0, so they had no rank, and they overlapped. When the first guess at the unknown adds failed, Porcupine went back through every subset of those reads.

| option | result on that history, on two cores |
| --- | --- |
| Rank version 0 first | Not built: 0 also means "not reported", and refused spends, which have no version, blow up in the same way |
| Drop such reads if they fit somewhere, as long histories do | Not built: it forgets their order, so short histories would be checked less strictly |
| **Take a step that changes nothing as soon as it fits**, and try nothing else there | 8.5 s and 0.35 GB, with three loose groups. It only forbids orders, and any valid order has a twin that it allows |
| **Also plan a counter's jumps, smallest first**, before the loose check | 9 to 11 s in three runs, and no loose group. In those three, a jump of up to 138 adds had used up what later jumps of one add needed. The exact search verifies the plan |

The history held no violation. A timeout for each group had bounded neither memory nor the total, so a search now counts the bytes of its states,
and groups that fail share their time. The price is that a search which would have ended after more than 256 MiB is undecided.
Still slow: the loose check of refused spends among thousands of unknown ones. Of 50 generated inventories under storms, one ran past 15 s.

## The format
JSON lines rather than a binary form, so that a client in any language can write a history and a person can search or corrupt one.
In the one profile taken, decoding was 7 s of the check's 53 s of CPU, so no binary form was built.

# Adding a host call from the docs alone

**Problem.** The architecture page claimed to say how to add an op, a kind of key and a story, in a table of four rows. Nobody new to the code had tried it.

**The trial.** A developer (a model) who had read only that page and its links set out to add `c.Size(key)`, through to the Go SDK and a story. It came to 26 lines in seven files, a regenerated module and a story.
On a local cluster, a function gave 3 for a key that held `123`, and -1 for an absent one. The change was thrown away.

It could not be done from the docs. The way was found by searching the source for another import's name.

| what tripped | how it showed | mended by |
| --- | --- | --- |
| The page's "op" is what a node asks of an owner. Its two files have nothing to do with what a function can call | Reading them | Both are named, and each has its steps |
| No page said where the host's table is, or how its types are spelt | A search | The steps, with the handler as their example |
| A handler must read through the overlay, charge fuel, and mark a run that depends on its caller | Only from the neighbouring handlers. No test would have said | The steps |
| `guesttest` has a second implementation of the host | The compiler | The steps |
| The samples embed the SDK | Their test, which names the command | The steps |
| A new import must be listed in `wasm/needs.go`, or a module that uses it can be deployed amid an upgrade, to nodes that lack it | **Nothing that was run failed without it,** nor without its row in the ABI | `TestEveryImportIsSpecifiedAndANewOneWaitsForTheUpgrade` |
| A script links every import unless `unusedImports` knows the new one | The same search | The steps |
| A story can't reach a host call, since the simulator has native functions | Reading `runner.go` | The steps say so, and name the tests to use |
| There was no example of a story, and no word on the stage's machines | Copying one | The trial's story is the example |
| The page said that `holdMessages` calls `admit`. It calls `admitOnce`, and the difference matters: calls are repeated | Reading it | The steps for an op |

**Options.** A generator could make the SDK's stubs and the ABI's table from the host's. That would save two of the seven files, for a tool that runs a few times in a release, so it was not built.
The one mistake that could pass unseen got a test, and the rest got seven numbered steps.

**Not tried.** The trial stopped short of scripts, and added no op between nodes and no kind of key. Those steps were written from the source. Writing them found [one bug](../../bugs/security/unused-op-number-stops-owner.md).

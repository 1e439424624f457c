# A test city that was founded again admitted its old nodes

**Found by** a developer (a model), reading the cost of [the same bug's fix for `found`](old-edge-wipes-cluster-refounded-from-same-secrets.md).

**How it showed.** `up --machines --found` ran in a new folder with the old secrets, while another machine kept its old folder. The new founder admitted the old edges, and what they remembered made the new regionals set their stores aside.

**Cause.** Each machine's `up` made its nodes' certificates from the secrets alone, so they named no founding.

**Fix.** The founder's machine draws the founding's name. Any other new folder first reads it in the certificate of a running regional: with `--found` only the founder's, since another may be left over, and without it any. The folder keeps the name in its own copy of the secrets, so a wiped node or a restarted machine asks nobody. An older folder's copy has no name, nor have its nodes.

**What wouldn't work.** The machines share only the secrets, the city and their list, which are the same both times, so no name can be derived from them. A mark in the secrets file would be missing from its other copies.

**Test.** `TestATestCityThatIsFoundedFromTheSameSecretsIsAnother` in `e2e`. Without the fix, a regional gives up its store.

**Cost.** A new folder starts no node until a regional answers. If that is still the old city's, as before the old founder is stopped or without `--found`, the folder joins the old city, and the new one refuses its nodes.

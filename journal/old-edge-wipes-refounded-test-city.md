# A test city that is founded again admits its old nodes

**Open.** It is the rest of [a bug that is fixed for `found`](old-edge-wipes-cluster-refounded-from-same-secrets.md), and was found by reading that fix's cost.

**How it shows.** `up --machines --found` runs in a new folder with the old secrets, while another machine keeps its old folder. The new founder admits the old nodes. What they remember can then make their old peers' namesakes set their stores aside.

**Cause.** Each machine's `up` makes its nodes' certificates from the secrets alone, so they name no founding.

**What wouldn't work.** These were reasoned through, and not built. The machines share only the secrets, the city and their list, which are the same both times, so no name can be derived from them. A mark in the secrets file would be missing from its other copies.

**What would.** The other machines would have to learn the name from the founder before they enroll any node, and keep it. That changes how a city starts, and how a replaced machine comes back while the founder's is out.

**Test.** `TestATestCityThatIsFoundedFromTheSameSecretsIsAnother`, which is expected to fail.

# Commands of the manual failed as printed

**Found by** an independent test that followed the manual as a new user would, and then by running the printed commands in tests.

| how it showed | cause | fix |
|---|---|---|
| The TypeScript example did nothing after the Python one. | Both used the ids `job-2` and `job-3`. | Each example has its own. |
| After a restore on real hosts, `enrol` refused the command that the runbook links to. | Its `--out` still held the old cluster's certificate. | The step names a new directory. |
| A client that had missed the replacement of all nodes was told to start them. | From outside, that looks like a cluster that is down. | The advice also says to copy `cluster.json`. |

**Tests.** Only the README, the tutorial and the page on the change feed were run as printed. `e2e/runbooks_test.go` now takes the commands from the pages themselves, and swaps only keys, dates, addresses and paths.
It covers deployment, the power cut, the three restores, import, freezing, changes of members and of the owner, permissions, exhibits and claims. `test_manual.py` and `manual.ts` run the examples of the agent and the wrappers.

**Still run by no test as printed.** Steps 1 and 7 of the deployment and the units themselves, which need root and systemd. Deploying a gateway, the upgrade from format 1, the move to more shards, `evidence`, the SQL, the Go fragments of the reference,
the installing of packages, the examples of `run` that start a server, and the commands that measure.

**Cost.** About 20 s of tests, which run side by side.

The Python test first compared replies as text. The agent's JSON library varies its spaces from build to build, so the test now parses them.

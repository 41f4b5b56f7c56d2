# Behind gateways, a command inside `run` hung, and kept the lock

Found by an independent test of gateways.

**How it showed.** A worker could reach only its gateways. `run --shared fx -- lockledger get fx` never ended, and nor did `run job -- lockledger put job 1`, which a direct worker has refused at once.

**Cause.** A command that names a record of `LOCKLEDGER_HELD` asks the witnesses whether that is still so, and repeated the question until one answered.

**Fix.** A worker with gateways asks once, and goes by the variable if no witness answers. A command that can try for its lock then does so, and one that cannot is refused with status 75.

**Test.** The last part of `TestSilentWitnessesHideNoEnclosingRun`.

**Cost.** Such a command first waits for that one question. If the variable is from another cluster that has a record of the same name, a write can be refused needlessly.

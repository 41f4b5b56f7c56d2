# An agent let a read go early, and the commit was proved

Found by an independent test, before any release had agents on the network.

**How it shows.** A worker holds an account in one shard, and reads a limit in another. Its agent ends the second shard's request at once, with an empty commit. Another worker changes the limit.
The first worker's commit then has a proof from both shards, though it rests on a value that was gone.

**Cause.** The checks asked only how each ticket had ended, and not when. A write's entry has a value that the agent learns at the commit. An entry that writes nothing can be made at any time.

**Fix.** A commit has a nonce of its own, and the log echoes a saved commit too. Each shard in which the call has a record that it does not write must have that echo.
An id's memo is known beforehand, so the rule goes by unwritten records, and not by shards with no write. A shard in which all is written needs no echo, so a pin that the witnesses have finished still has its proof.

**Cost.** Two more hashes for a commit on each node, and one more leaf in its proof.

**Not covered.** A `Get` or an `Apply` is one call, so the worker has no later moment at which to draw a nonce. That was [a second bug](agent-mixes-two-moments.md).

**Tests.** `TestACommitIsProvedOnlyIfWhatItReadWasHeldUntilThen`, and five cases in `calls.json`.

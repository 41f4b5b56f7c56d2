# A revoked key went on writing through an agent

**Found by** an independent test.

**How it showed.** After `revoke` had exited 0, the key began and saved hundreds of writes through an honest agent, for about 0.9 s.

**Cause.** The witnesses never see a caller's key. The agent asked about its keys each second, or about 1,000 a second, and served them meanwhile whatever the age of the last answer.

**Fix.** An answer is now a lease. A key is served for 3 s from the sending of a question that a majority of some shard has answered, by the leases' clock. Otherwise its requests and commits wait. `revoke` returns 3.3 s after the last shard has taken the order, also for a narrower certificate. The agent asks about all its keys each second.

A count of revocations would make that one question. But the witnesses of 0.6.0 have no such count, and each change of it would still need a question about every key.

**Test.** `TestARevokedOrNarrowedKeyWritesNothingThroughAnAgent`. It pauses the agent during the order, so that it wakes with the writes in its socket. `-keys` gives the agent more keys.

**Cost.** `revoke` takes 3.3 s longer for a client. So does an `enrol` that narrows a certificate which the owner's notes show. A witness gets a question for each 256 keys each second. They go one after another, so with 12,500 keys an agent needs a majority within about 60 ms, or calls wait.

**What went wrong.** Calls of an agent whose own key was revoked now waited, and so never met the refusal by which it learnt of that. It now probes once the witnesses fall silent. And `enrol` at first waited for every certificate with prefixes, a key's first too.

**What is left.** A grant from before the order could still be committed at an agent that was cut off, which [has since been fixed](revoked-key-commits-at-a-cut-off-agent.md). A write that already waits in a queue is withdrawn when the agent learns of the order. If the agent hangs just then, that write [can run](revoked-keys-queued-write-runs-at-a-hung-agent.md) until its session's lease ends. An agent of 0.6.0 keeps no lease. An expiry and a retirement still take up to a quarter of a second.

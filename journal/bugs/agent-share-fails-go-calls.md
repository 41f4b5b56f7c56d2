# An idle agent failed one worker's calls, and its writes ended as unknown

**Found by** an independent test.

**How it showed.** Of 200 concurrent `Put`s of 64 KB about 115 were unknown, with "the agent is full". Wide reads and long queues failed likewise.

**Cause.** The worker counted calls, and the agent counted records and bytes. It refused what was over the share, and a refusal has no proof.

**Fix.** A request with a nonce [waits in its stream's line](../a-line-at-the-agent.md). The Go worker keeps to the 32 MiB that may wait there. It repeats a read that the agent refuses for unread answers.

**Test.** `TestCallersOnTheNetwork`, in "wait beyond their shares" and "can leave the line", and `TestAWorkerSendsNoMoreThanItsAgentLetsWait`. The first wrote 38 MB at first, which took longer than an `Apply` may under the race detector on a busy machine.

**Cost.** A call can wait behind its own stream's waiters.

**What is left.** Workers of 0.6.0 do not count bytes, so one that has over 32 MiB waiting is still refused. So is any request once all streams keep 256 MiB. [The packages followed later](packages-overfill-the-agents-line.md).

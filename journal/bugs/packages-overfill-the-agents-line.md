# The packages sent more than their agent lets wait

**Found by** reading, after [the same bug](agent-share-fails-go-calls.md) was fixed in Go, and then shown with real processes.

**How it showed.** A Python worker sent 1,500 writes of 60 KB to an idle agent while their record was held. 872 ended as unknown. With 300 writes, none did.

**Cause.** An agent lets 32 MiB of a stream's requests wait, and refuses the rest with no proof. The Python, TypeScript and Java packages counted only calls.

**Fix.** On the network, a new call leaves the package's line only while the unanswered ones weigh under 32 MiB, counted as docs/stream.md says. Renewals and endings never wait there.

**Test.** `test_a_worker_sends_no_more_than_its_agent_lets_wait` in test/streams, in all four languages. Without the fix each package has 600 writes under way. The first case then saved all 1,500.

**Cost.** A small call can wait behind its own worker's large ones, as in Go. [A holder's can wait for ever](waiting-writes-stall-a-holders-read.md).

**What failed.** The test first withheld every answer, and Java gave the agent up as silent: its `Stamp` was behind 32 MiB of its own writes on a starved machine. An honest agent would have answered those.
It shows that a worker whose upload takes over 3 s, and gets no answer meanwhile, takes a sound agent for dead.

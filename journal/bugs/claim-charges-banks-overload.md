# A claim charges the provider for a worker that overloads its own uplink

**Found by** an independent test.

**How it showed.** One worker wrote 15 KB at a time over its own link of 1 Mbit/s, while another was served promptly. The claim held 2 to 17 replies a minute against the provider.

**Cause.** A worker reported time away only while its greeting to the witnesses had gone unanswered for 150 ms and the leader was silent too. On a full link both answer now and then.

**Fix.** A greeting waits behind the worker's own bytes, and no leader answers it. So when most witnesses take longer over one than the session's shortest round, that time counts as away. So does as much again afterwards, for the leader's copy of the frame.
A session with 2 KiB unanswered greets them as soon as a frame is 10 ms late, and not after 150 ms. No format changes.

**Tests.** `TestAWorkersOwnFullUplinkIsNotClaimed`, which also has the provider charged if only the link to it is thin.

**Cost.** Up to three greetings a second from a session with late and long frames, and one for each frame while its links lag. A crowd sends none, nor does a session whose window is full.
A leader that can make the witnesses answer late now has twice that time excused. A [flood of batches](altered-coordinator-bursts-void-the-claim.md) gains nothing by that.

**What failed.** Without the time afterwards, the claim still had up to 4 such replies a minute: the leader's copy was often the last to leave. With it, the most that any reply was charged in two runs was 30 ms.
Greeting behind every late frame also cured [a short outage](claim-charges-the-banks-delay.md). But that page shows how such greetings fill a thin link and cost locks, so small frames get none.
The early greeting first went out while the client's window was full too. It then spoiled the greetings by which the window tells a queue from a longer path, and `TestAnOverloadOfLocksKeepsItsGoodput` fell from 92% to 84%.

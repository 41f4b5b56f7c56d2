# A copy of the profile could abort another session's transfer

Found by reading, in an independent review of the core.

**How it showed.** Another process with the same enrolled key named a transfer's home in a pin of its own, and abandoned that. The transfer's commit was then refused with `ErrLost`.

**Cause.** A home that is asked about an orphan must answer at once, and then never commit with it. It does not know its pins until the commit, and kept one flag for all those of its key.

**Fix.** A client now has one signer for all its sessions, and says so by ending its short id with five bytes of that key. Under rules 2 the question about such a client's orphan is a new kind of fact, which names the signer.
Its homes heed only that. A first frame can name any signer, so the signer counts only from a session's second frame, and the client sends an empty first frame ahead of a pin. Both leave together, so that costs no round.

A home that wrongly ignored a question would halve a transfer. So it still goes by the enrolled key if either shard is under rules 1, and a released node cannot read the new fact, and does not answer it.

**Tests.** `TestACopyOfTheProfileCannotAbortATransfer`, `TestAClientsOwnOrphanAbortsItsTransferUnderAnyRules`, and `TestALateCommitIsRefusedThoughItsPinWasTheFirstOfASession`, which shows half a transfer without the empty frame.

**Cost.** One more signature when a session begins with a pin. A released client says nothing that ties its pins to its home, so it stays exposed until it is upgraded. One in 2^40 of its sessions has a short id that looks like a new client's.
If new clients run before all nodes are upgraded, a dead one's pins wait until their home's shard is.

**Still open** for clients of the last release. `TestACopyOfTheProfileCannotAbortAnOldClientsTransfer` is expected to fail. The first attempt below was for such clients too.

## What failed

- *A hash of one barred pin for each shard, at the home.* A second stranger's orphan got no answer until the home had closed. That broke `TestAbandonedPinsTakeNoRoomAtTheirHome`: such an orphan keeps its locks,
  and the transfer may be waiting behind it, which is the deadlock that [cross-shard-commit.md](../cross-shard-commit.md) rules out. Barring every pin that asks takes room without bound.
- *Taking a commit that cites a batch later than the question,* on paper. A flood of questions would always be later.
- *The home's signature in each pin,* on paper. It needs a new verb as well, and a signature check while the shard waits.
- *The signer in the old fact's key,* on paper. A home under rules 1 would answer it and still commit.

**Closed in 0.4.0.** Nodes [refuse those clients](../one-release.md), and rules 3 take only [cosigned first frames](../client-identity.md). The empty first frame is gone too.

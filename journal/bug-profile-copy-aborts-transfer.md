# A copy of the profile can abort another session's transfer (open)

Found by reading, in an independent review of the core.

**How it shows.** Another process with the same enrolled key names a transfer's home in a pin of its own, and abandons that. The transfer's commit is then refused with `ErrLost`. Nothing is written, and the log shows the pin and its session.

**Cause.** A home that is asked about an orphan must answer at once, and then never commit with it. It does not know its pins until the commit, and keeps one flag for all those of its key.

**What was tried.** Under rules 2 the home kept a hash of one barred pin for each shard, and refused only a commit that listed it. A second stranger's orphan in that shard got no answer until the home had closed.
That protected the transfer, but broke `TestAbandonedPinsTakeNoRoomAtTheirHome`: such an orphan keeps its locks, and the transfer may be waiting behind it, which is the deadlock that [cross-shard-commit.md](cross-shard-commit.md) rules out.
Barring every pin that asks takes room without bound, and any bound can be filled.

**What would work.** A pin would carry the signature of its home's session over the pin's own session and number, and the home would heed only those. That changes a signed format, and released clients would stay exposed.

**Test.** `TestACopyOfTheProfileCannotAbortATransfer`, which is expected to fail.

Two ways without a new format were weighed later, on paper. The home could take a commit that cites a batch of the pin's shard later than the question, but released clients cite their session's latest batch,
which says nothing of one pin, and a flood of questions would always be later. Or a client could use one signer in all shards, and the question name that. But a session's first frame may name any signer and carry a pin,
and the home could not tell such clients from released ones.

# A proposal of deletions took far more memory than its length

**Found by** reading, and measured by an independent test of the fixes against cheating leaders.

**How it showed.** A listed coordinator's key sent a witness four proposals for a past epoch, each with a parcel of 12 MiB of deletions. With a budget of 512 MiB, the witness went from 36 to 410 MiB. It kept no evidence, since the bodies did not match their hashes. The sender need not lead.

**Cause.** A body is decoded whole before its hash or its parcels' certificates are checked, and a deletion grew from 2 bytes to 32. The budget counts the encoded length.

**Fix.** A fact's writes are checked as they are read, but stay encoded until the ledger applies that fact. They are hashed where they lie. Such a proposal now allocates 0.3 times its length. No format or rule has changed.

**Elsewhere.** A test that makes each list of each message long found two more, and reading found another two.

| what | took | now |
|---|---|---|
| a delivery of empty parts, at a worker or gateway, or in evidence | 6 times its length | Parts after the first that is too short stay encoded, so the delivery still convicts. |
| `Fetched` with empty batches | 6 times | It is malformed. |
| a part of many short entries, at a worker | a list that doubled | A long part's entries are counted first. With garbage, a part takes 3.2 to 5.4 times its length. |
| an abridged proposal that names one long frame again and again | up to 64 MiB | 16 MiB, like a whole one |

**What lost on paper.** A limit on a body's writes would be a new rule, and could strand a parcel that its shard has certified. Refusing empty parts would void old evidence.

**What remains.** A frame or an entry is two or three times as large in memory as on the wire, whoever sends it. A witness's budget still counts a proposal by its length.

**Cost.** A commit that the witnesses finish for its worker is encoded once more. A part of over 8,192 entries is read twice.

**Tests.** `TestAProposalOfDeletionsDoesNotSwell`, `TestNoListSwellsAMessage`, `TestNoPartSwells`, `TestADeliveryOfEmptyPartsStillProvesItsLie`.

# Feed splits or repeats commit

Found by an independent review of what the journal and the manual admitted.

**How it showed.** An altered client could make the change feed give its own commit across shards in parts, or twice to a reader that resumed inside it. It could hide no write.

## The repeat is fixed

**Cause.** A reader that resumes infers which pins' writes it has had: those that are held, and whose home remembers the same writes. A client broke that by writing something else under its pin, by having the home forget too soon, or by deciding one pin twice.

**Fix.** Where that inference would be wrong, the cursor names the pin and the digest of the writes that were given. Such a cursor is 65 bytes longer for each pin. Other cursors, and all that users have saved, are as before. No pin is joined to two commits.

**What lost on paper.** Reading the pin's shard up to its write before passing the home's `Forget` needs no new cursor. But the write may truly cite that `Forget`, and then neither can go first.

**Test.** `TestARogueWorkerHidesNoWriteAndStopsNoReader` now wants every write exactly once, from every cursor. It failed at its first seed, and passes 300.

## The split is marked

**Cause.** No shard waits for another's proof before it writes its part. So a client can write under its pin first, and decide at home later or never.

**Why no reader can fix it.** The pin's write is certified and its locks are free, so others read it and build on it. Its record's later commits must follow it. A reader that kept it back for the home's decision would wait for as long as the altered client liked, and any worker could stop every reader. The feed shows what happened: two commits, which that client could as well have made without a pin.

**An attempt in the ledger, which failed.** A pin ignored its worker's commit, and was written only by its home's certified fact, which the home stated at once. That was built, and run on real processes with every answer right.
A client that wrote before it decided then gave one commit. But one that decided first, and pinned ten batches later, still gave two in each of 50 readings. A home cannot tell whether a pin exists, and its fact is true for ever.
The attempt also broke two promises, since a pin's records stayed locked until the parcel came:

| | before | with the attempt |
|---|---|---|
| `TestATransferAcrossShardsTakesTwoRounds` | passes | 2 shards take 1.53 times as long as one, and 4 take 2.86 times |
| `TestLocksAreFreeOnEveryShardOnceACallEnds` | passes | a record is still locked |
| transfers a second, in two runs of 2 shards on 3 shared cores | 7,022 and 9,449 | 5,027 and 5,662 |

To close the second way too, the home would need proof of each pin's grant before it decides. That is another parcel, or a certificate to check for each transfer, on top of those costs. It has not been built.

**Fix.** The client really made two commits, so the feed says so: each part is `Partial`. The wrong answer was that half a transfer looked like a whole one. The reader marks:

- a pin's write that comes without its decision;
- a decision that names a pin which is not held then, since it has ended, is yet to come or is made up;
- a decision whose pin outlasts the home's memory of it, so that the reader stops waiting.

A pin that is held at the decision and then writes other values, or none, is not marked. All that it wrote comes in the one commit.

**What stood in the way.** Under a prefix, witnesses left out the grant of a pin that held nothing there. A decision with an unknown pin could then be an honest transfer to another prefix, so only the pin's part could have been marked, and not the home's.

| option | what is wrong with it |
|---|---|
| Remember pins that wrote early, and mark their decision when it comes. | It misses a decision that comes first, grows without bound, and is lost when the reader resumes. |
| Wait for the unknown pin's end, which every reader is shown. | A made-up pin stalls the reader until the home forgets it. |
| **Show every pin's grant, without the names that the reader has not asked for.** | 45 bytes more for each such pin, to a reader of a prefix. It was shown that pin's decision and end already, so a confined key learns only when it was granted. |

The reader still waits only for pins that hold a record under its prefix, or an id. What witnesses store is unchanged, so changes that older releases saved are marked too.

**Tests.** `TestEachPartOfARoguesTransferIsMarked` replaces `TestARoguesTransferComesWhole`, which wanted what no reader can give. It has five wrong orders, each read whole, under one record's name, and from each cursor.
`TestARogueWorkerHidesNoWriteAndStopsNoReader` wants both parts marked in its random orders, and the simulator's runs with a reader want no honest commit marked.
`TestEveryReaderOfTheFeedIsToldOfAPartialCommit` has an altered client on a real cluster, read through Go, the agent and the command.

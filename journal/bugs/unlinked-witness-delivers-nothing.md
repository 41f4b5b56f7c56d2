# Clients get no answer from a majority of witnesses

Found by an independent test of the core. The last release has it too.

**How it shows.** The leader is cut off from the clients and from one of three witnesses, and the clients from another. Their writes enter the log, but no call is answered until the cut ends. The leader stays, and `status` says that the shard serves.

**Cause.** A client needs f+1 witnesses to deliver the same batch. There are three reasons why one does not, or does not act, and c5aa1943 changed each.

| reason | change |
|---|---|
| It signs only batches that came from the leader. | It also signed one from a peer if an overdue client waited for it. That alone did nothing. |
| It signs no batch that the log has settled past. So a slow link to the leader is as bad as none. | It kept such a batch for a waiting client. The clients were then served, but slowly. |
| It counts the clients that cannot reach the leader only while it can do so itself. | It counted by the log alone, and the leader was replaced within 2 s. |

The script that found the bug then passed, and the benchmark did not move: at 120,000 a second the p99 was 35, 22 and 20 ms before, and 21, 18 and 18 after.

**What failed.** An independent test of that change found no wrong answer, but these. The first three were new.

| name | how it showed | cause, by reading |
|---|---|---|
| hung-disk-witness-keeps-results | A hung disk and one late frame took a witness with 400 MiB to 1,328. | Results were kept for a client that had long been served. |
| holding-witness-keeps-fetched-batches | A witness that held its countersignatures passed 530 MiB. | Fetched batches were limited in number, not in bytes. |
| slow-witness-stalls-large-replies | One slow disk stalled large reads for 2 s, in place of 0.3. | A client asks the last witness that delivered for the whole reply, and that was now the slowest. |
| lone-offer-starves-unlinked-clients | A writer that reached only the cut-off witness brought the bug back. | That witness holds batches behind an offer that it never passes on. |

One ordinary fault was enough for the first, and the bug needs three links to fail. So the change was undone. Dropping settled batches is what bounds a lagging witness's memory, and a fix must keep that.

**Fix.** The three changes are back (`witness/awaited.go`), each of the four faults with an answer:

- Batches that are kept for clients are weighed, with their parts. Only the latest 16 MiB stay, whether a disk or an offer holds them up.
- A client asks for a large reply from the witness that was first to deliver the latest batch, and no longer from the last.
- A witness whose log grows while it does not hear the leader sends its offers through its peers.

**Tests.** `TestClientsAreServedByWitnessesThatTheLeaderDoesWithout`, `TestALoneOfferStarvesNoClientThatNeedsItsWitness`, `TestASlowWitnessDelaysNoLargeReply` and `TestOnlyTheLatestAwaitedBatchesAreKept`.
The scripts that showed the four faults on real processes were not kept, so those runs were not repeated.

# What a grant carries

## The problem

A holder must be able to check conflicts and order from what it is sent. On a record with 5,000 waiters the history back
to its own receipt is up to 15,000 entries, over 2 MB for each grant and quadratic for the queue.

## Options

| option | bytes per grant with 5,000 waiters | |
|---|---|---|
| The chain back to the receipt | up to 2 MB | worked out, not built |
| A Merkle tree of the queue in each entry | about 400 more, and 13 more hashes for each step on every node | worked out, not built |
| **A fixed summary in each entry, and the entry before** | 142 for the predecessor; the largest whole proof found was 1,885 | built |

Tickets are granted strictly in order, even shared ones, so "is held" is just "is at most the highest granted". With the
oldest open ticket and the oldest open exclusive one, that decides every grant. Checking one takes 1.76 µs with 50
waiters and 1.77 µs with 5,000, and a whole proof with its signatures 207 and 204 µs (`go test -bench . ./internal/verify`).

The predecessor is always the single entry before the grant. A longer tail would only make a liar falsify one entry
earlier. Two summaries cannot show which ticket is oldest after one closes; that rests on the witnesses' replay.

## What the witnesses can prove

A witness sees the root of the coordinator's entries, never the entries. A root that differs from its own shows that
something is wrong, but only on the witness's word. To get a proof, the body lists grants too. Listing all of them would
nearly double the log, at 42 bytes each. A liar can always write an honest list and a false root, so the full list
would prove nothing more against a careful one. The body therefore lists only contested grants, those made while other
tickets were open.

## Wrong guesses

- The first `MayGrant` took an entry's word for its mode, so an exclusive ticket could be granted as "shared" beside
  readers. A test that breaks each rule in turn found it.
- We expected each delivery to need its own certificate after a failover, and so a way to countersign old batches again.
  The chain of parts makes that needless: one new certified part vouches for all before it. The price is in proofs. A grant
  that is delivered late carries a hop of at least 73 bytes for each later part, and can then pass 2 KiB.

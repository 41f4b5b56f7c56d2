# A client's signer is its identity

## The problem

Five known issues had one cause: nothing in the log said which sessions belong to one client. `evict` guessed, first by the short id and then by a signer that counted
only from a session's second frame. It could reach only sessions that existed, and exited 0 all the same. Each fix had added a question to the witnesses and left a smaller hole:
[a shard not yet used](bugs/evicted-client-writes-in-other-shard.md), [a rested shard](bugs/evict-misses-rested-shard.md), [a first frame](bugs/evict-of-a-first-frame-misses-others.md).
The claim "I have one signer" was itself hidden in the last five bytes of the short id, so that no format had to change.

A review of the design proposed the rule that was built. It estimated 150 lines deleted and 150 added, at low risk.

## The rule

- The signer signs each first frame too, and rules 3 skip one that it has not signed. The enrolled key and the signer together are the client's identity.
- `evict` looks up one session's identity and logs a bar on it in every shard. A session that starts under a barred identity is barred from its first frame.
- It exits 0 only once every shard has certified the bar. Otherwise it prints the identity, since the session by which it was found may be forgotten before the command is repeated.

The search for a client's other sessions, its query and its second round of evictions are gone. So is the empty frame that a client sent ahead of a first pin.

## What the signer signs

| option | verdict |
|---|---|
| The `Start` alone | Unsafe. A copy of the profile could take that from the log and put other operations behind it. Evicting the copy would then end its victim, which [had happened before](bugs/evict-misses-rested-shard.md). |
| The frame's digest, with the signature beside the other one | Sound, but the digest would not cover it. MACs, excerpts and frames that travel by name would each need a second field. |
| **The frame without the cosignature, which then goes into the head** | Built. The digest covers it, so nothing else changes, and a leader cannot strip it. A first frame's operations are hashed once more. |

It costs 64 bytes, one signature and one check at each node, once for each session. Later frames are unchanged. None of this was timed.

## How long a bar lasts

A frozen process can wake after any time, so no age makes it safe to forget a bar.

| option | verdict |
|---|---|
| Forget a bar with the session, after ten minutes | The false success again, only later. |
| Date each signer, forget the oldest bar, and refuse all older signers of its key | Never a false success, but it shuts out sound clients that have merely run for long. On paper only. |
| **Keep 16,384 bars in each shard, and refuse beyond that** | Built. That is 1 MiB in a checkpoint, and four evictions a day for ten years. A full shard still ends the sessions that exist, and `evict` exits 1. Revoking a key frees its bars, since the revocation then does their work. |

Bars are a map with an undo step for each change. Revocations copy their map for each order, which here would have cost a megabyte for each operation.

An eviction binds a process, not a party: whoever has the profile can draw a new signer. Only a revocation stops that.

## Sessions from before rules 3

Their signers may be only named. A bar goes by them all the same: no such session can start once a shard is under rules 3, and no earlier client can connect, so a false name hardly has a victim left.
A cheating leader with a copy of a profile could still plant one in the first batches after an upgrade. An operator who evicted it would bar a sound client too, which can open anew.
Their pins ask their homes in the old way. `TestAClientsOwnOrphanAbortsItsTransferUnderAnyRules` upgrades both shards in the middle of a transfer.

## What went wrong on the way

Skipping frames without a cosignature is silent, as all skipping is. Tests of cheats that build first frames by hand, and the ledger's benchmarks, would have gone on passing while their sessions never started.
The random tests failed on one such frame, and a search for every literal `wire.Start` then found the benchmarks'.

The first form heeded a cosignature only under rules 3, as a feature should. That was unsafe. Witnesses store a batch of earlier rules without countersigning it, and a later epoch can adopt it.
So just after an upgrade, a cheating leader could start a new client's session as an old one. Its orphans would have named the enrolled key, its home would have ignored them, and half a transfer would have been saved.
A cosignature now counts under any rules, which changes no old log, since none has one. It was found by reading, and `TestACosignedSessionThatBeganUnderEarlierRulesStillAbortsItsTransfer` failed before.

A new verb must stay malformed under rules 1 and 2, or a hostile frame in an old log would replay differently. `TestRules2KnowNeitherOfTheNewOrders` checks that.

## Tests

Each of these was taken out in turn, and a test failed: the bar on new sessions, the need for a cosignature, its check, the bound, and the gate on new verbs.
The reference model has the new verb too, so the random tests cover undo and snapshots.

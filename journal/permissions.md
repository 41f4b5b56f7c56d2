# Permissions: prefixes, an expiry and renewals

**Problem.** In a trial, one member bank's reader exported all 200,000 accounts, and blocked a payment on another bank's account. A key had only a role, and never expired.

## Where the limits live

| option | verdict |
|---|---|
| In the TLS certificate alone | A frame can come through a gateway or a lying leader, and a replay has no links. The lock rules could not enforce it. |
| Signed apart from the credential, as a name is | A client would leave that part out. |
| A table in the log, which an operator keeps | It could narrow a key at once. But no client could work until every shard had taken an order, and today no node needs to be told. |
| **In the credential, after the role** | A credential without limits keeps its bytes, so all released ones still verify. One with limits fails its signature if they are taken off. |

`Rights` is an interned handle of one word. So `Start`, `Credential` and `Peer` still compare with `==`, and an unconfined key costs each operation two comparisons with zero.
A confined key pays about 44 ns for a check of a name, with no allocation. Five alternate runs of `BenchmarkExtend` with two operations a batch, on a busy machine, gave 7.3 to 8.6 µs before and 7.5 to 9.0 after, with the same 8 allocations. That cannot resolve a few percent.

## Ways in which a name or value could leak

The plain ones were the log, checkpoints, evidence, lists and the feed. One gate now refuses a confined key every message and topic that is not on a list, so a later one is refused until somebody has thought about it.
The others came from reading what each answer depends on. None had been seen to happen.

| leak | mend |
|---|---|
| A repeat is told that its id is spent, and a try that its record is busy, before the role is checked for every claim. | The prefixes are checked before all else. |
| A request runs in the second pass only if its records exist and are free. So the place of a refusal among a client's other answers showed whether a name exists. | A forbidden request always runs in the last pass. A test compares all answers in four states of the hidden record. |
| The feed gave every reader a hash of each pin's writes, and a balance is easy to guess. | The hash is salted with the client's signer. Blanking it for confined readers lost: they would miss the write of an altered client that departs from its home's decision. |
| `List` asks for a transfer's home and pin, and with those one could guess at the parcel whose hash lies on one's own Merkle path. | The answer leaves out 16 bytes of each session's id. |
| The feed kept the `Once` ids of all transfers across shards, under any prefix. | An id is filtered like a name. |
| The leader sent a gateway's parts to any gateway that asked, since any could read the log. | The rules name the key that may have each part, after checking that its prefixes cover the worker's. Unsigned frames need the same. |
| Four searches of the locks could run at once, for all keys together. | Each set of rights has its own four. |

A lister can still ask whether another, unnamed record in a pin that holds one of its own is about to be made or deleted. Totals, tickets and timing show how busy others are.

A `List` of a wider prefix is refused, not filtered, since its caller would take the short list for the whole. `Open`, `List` and the agent's health check took a lock on a fixed name.
Letting every key have that name would have been a hole, so the certified refusal now serves as their answer. That needed an answer of its own, to tell it from an eviction.

A confined export cannot use a checkpoint. It lists, reads 64 records at a time, and then applies the feed from before its first read. 50,000 records took 1.5 s beside transfers, and their sum was right.

## Expiry and renewal

| option | verdict |
|---|---|
| A new session for each certificate | The locks would be lost. |
| A credential in any frame's head, checked outside the rules | One from a new owner that a shard does not know yet would make the frame invalid, and so end the session. |
| **An operation** | A bad one is only refused. Its signature is checked while the shard waits, so a batch checks one for each key. |

The first design let a renewal revive an expired session. But a barred session's cites are ignored and its client does not repeat them, so a cut could then have missed half a transfer.
Expiry is therefore an eviction of the session, and the client starts another once it has a new certificate. It goes by the log's time of day and not by log time, which never comes back after a majority's clocks have jumped ahead.

The random runs found one fault. A session that had expired never heard of a change of owner, and so refused that owner's certificate. It now asks for the hand-over.

The log's time of day stands still in an outage, and a test on real processes then got a write through 12 s after its key had expired. Now the time in a signed frame counts too, which leaves only a client that states a false time.
We first built a rule that binds that one as well: a witness refused any batch that served a key which had expired since the log's last certificate. It stopped the shard for good, and we did not keep it.
Each new leader must stamp offered frames before it can get a fresh certificate, since the witnesses hold its opening for them, and so it was refused again. We guessed that a whole cure needed the witnesses' times in their view changes, but [a date in the batch](bugs/outage-outlasts-expiry.md) was simpler and covers more.

Counting the signed time had a price that a review found. A client whose clock was ahead, or whose slow clock was put right, signed one date past its expiry, and was shut out until it had a new certificate.
A client now signs such a date only if its lease clock bears it out. A first frame has nothing to check against, so if its answer shows that the date was wrong, the client starts another session.

A recorded run found that one request outside a narrower certificate kept its session under the old one, whose expiry then cost every lock. The client now ends such requests a lease and 3 s before that.
It cannot release a held lock at once, since another process may have been promised the lease. Letting the log take the renewal anyway would let a key keep for ever a lock to which it has no right.

At first every client read its certificate once a second. With 2,000 clients that was 5.6% of their processor time, for a feature that they did not use.
Only a certificate that can end is now read so often, and the others every 30 s.

## Tests

Four altered clients send the simulator's nodes blank messages of every kind that decodes so, copies of what others have sent, and each question that would get an operator a secret. The run fails if a marked name or value reaches one.
Sixteen safeguards were removed one at a time, and a test failed each time.

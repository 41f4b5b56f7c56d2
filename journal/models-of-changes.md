# Leases, clients, keys and freezes when the witnesses change

[Crossing](crossing.md) tells how the nodes' part was built. The rules are in [models/members](../models/members/rules.md), with the state counts. `go test ./models/members/... -v` prints each counterexample below in full.

**The problem.** The model of changing witnesses showed that one shard keeps one chain. It left out all that surrounds the chain: holders, clients, other shards, the owner's key and the freeze.
Its searches already reach 100 million states, so each of these got a small model that takes the chain as given. In each, the first design lacked a rule.

## Leases

The first design said only that notices count in their own set, and that silences restart at the crossing. It overlooked respites.

| without | steps | what happens |
|---|---|---|
| **ending respites at the stop** (11), as in the first design | 10 | ABC hands over to CDE. A and B never hear that the stop was certified, and go on giving respites. C and D expire the holder, so two workers hold the lock. |
| good standing (11) | 11 | A signs the stop, returns on an old disk, and gives respites again. |
| crossing before giving any (11) | 6 | The holder lives on learners' respites, and the old set expires it. |
| respites from one set (12) | 11 | One from each set passes for a majority, and the other two of the new set sign notices. |
| restarting silences (10) | 10 | The new set expires a holder whose old respites still run. |
| notices in their own set (10) | 10 | Old notices expire a holder that lives on the new set's respites. |

Ending respites when a witness *learns* of the hand-over is the first row again, since a removed site may never learn. Only the witnesses that signed the stop are sure to know, and every majority has one.
The price is that a hand-over which stalls for longer than a respite can cost holders their locks.

## Files and keys

The first design let each shard take the highest order that it had heard of. For one shard that is safe, and naming a predecessor had been listed as unnecessary.

| without | steps | what happens |
|---|---|---|
| **naming the predecessor** (13) | 4 | The owner withdraws an order that has already taken effect. The newest file then lacks a set that has served, so that set's proofs no longer verify. |
| **the first shard deciding** (14) | 4 | One shard takes an order, and another its withdrawal. No file includes both. |
| the same, with a new key | 4 | A thief with the replaced key changes a shard that lags. |
| the present owner's signature (13) | 4 | The thief changes the first shard. |
| the hand-over; its trusted signers (15) | 2; 4 | A client adopts an order that never took effect, or the thief's own witnesses. |
| following each shard (15) | 4 | A client trusts a set that its shard has not reached, and may skip. |
| saving the file (15) | 4 | A restarted client trusts a removed set. |
| copying all hand-overs (16) | 3 | The one node that a client knows is refilled, and cannot lead it on. |
| the file of the epoch; acquitting without it (17) | 4; 3 | An honest batch is forged under another owner's key. |

The owner could instead sign each order with every key that any shard may still heed. That was not modelled: it keeps a replaced key in use, and does nothing for the second row.

## The freeze

The first design called a freeze complete once no lock was held and every decided transfer was written. That is a fact about one moment, and shards can only be asked one at a time.

| without | steps | what happens |
|---|---|---|
| **seeing all complete before any copy** (20) | 12 | One shard is copied and thawed before the other has stamped the freeze. A transfer passes between, and the backup has half of it. |
| the very same order (20) | 15 | The same happens between two freezes. |
| **the first shard's seal** (21) | 4 | One shard stamps the seal, and the other a later thaw. Half the cluster is sealed for good. |
| no order after a seal; a seal for a move (21) | 11; 11 | The old cluster is thawed, and two are live. |
| refusing requests; pins (19) | 9; 9 | The old cluster grants a lock after its copy. |
| waiting for tickets; for orphans (19) | 9; 11 | A holder outlives the move. The backup has half a transfer. |
| taking commits and releases (19) | 3 | The freeze never completes. |
| rising numbers (18) | 4 | An old order is stamped again. |

Counting remembered commits is needless. A decided transfer that is unwritten still has its pin's tickets.

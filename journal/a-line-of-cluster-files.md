# A line of cluster files

**The problem.** To replace a dead site, a bank had to stop, restore into a new cluster and enrol every client again, and its old exhibits then "belonged to another cluster".
The [rules](../models/members/rules.md) for changing the witnesses were already checked. This entry is about everybody who is not a node: clients, checkers and the owner.
All of them took the cluster file for a constant. Under another owner's key an honest batch was a `forged-frame`, and under another retention an honest log did not replay.

## Where the set is looked up

| option | verdict |
|---|---|
| Each caller picks the file of the epoch. | Several hundred lines read the file, and one that forgot would convict an honest leader. |
| A new type for a list of files, passed in place of one. | Nearly every signature changes, for the same result. |
| **Each file points to the one before, and the checks look the epoch up themselves.** | Chosen. `verify.FileAt` is the one place, and `evidence.Check` calls it once for all ten forms. An unchanged cluster pays one comparison. |

The high half of an epoch names the set, and is zero for a first file of any version. So no released byte changed.

One file per shard was not enough. A shard that lags still receives outcomes that another shard's new set has certified. So the file of an earlier set keeps a pointer to the newest.

The price of "lacking the file convicts nobody" is that the accused chooses the epoch. A junk batch for epoch 2⁴⁰ used to be a proof, and now names an unknown set.
No witness or client acts on such a batch. The first version had a worse flaw, which an existing test caught: that junk used up the witness's one look at a leader's bad batch, so a real lie afterwards left no finding.

## What turned out to need care

- **The retention is a divisor.** Idle names lapse by the log's age over the retention, and nodes free them when they like. A longer retention lowered that measure, so a name that one node had freed came back on another. The ledger now carries the measure over unchanged.
- **Both owners sign.** With the old key's signature alone, anybody could start a line and name the true owner as its successor, and `verify` would print that owner's key. It also means that a mistyped key cannot leave a cluster without an owner.
- **A replaced key vouches for no backup.** `restore` used to accept any backup with a known owner. It now accepts a former owner's only if the line includes that very file.
- **Times and vouchers name a witness by position.** A new field would have changed stored formats. Instead a witness signs by its position in the set of the batch that it names, and signs nothing for a set that it was not in.
- **A stopped set must not vouch for the end of the log.** Removed witnesses may never hear of their successors, and a majority of them would pass a stale backup off as complete.
- **A backup starts with its cluster file.** One during which the witnesses change starts again. Splicing two sets' vouchers was not worth a new format, for something that happens a few times a year.

## The owner cannot see the cluster

The owner signs offline, and an order must name the file that is in force. Assuming that each order takes effect fails after a withdrawal, and would hand new clients a file that never served.
So the owner's `cluster.json` stays the last file known to be in force, and `members record` moves it on. That is one more step in each runbook.

## Clients

A profile has one `cluster.json`, but shards change one at a time. Keeping the oldest file there would have left users verifying fresh proofs with a stale file, for as long as a client never touched some shard.
So it has the newest, and a small note beside it lists the shards that are behind. The note names the file that it goes with, so copying in a newer file by hand is always safe.

The first version asked only the nodes that it trusted in a shard for that shard's hand-over. An agent that had used one shard of two was stranded in the other once all old nodes had gone, though it had saved the new file.
A hand-over carries its own proof, so a client now also asks the nodes of the newest file that it has.

## Figures

These are single runs on a shared machine, with 3 million records at 120,000 grants a second. No call failed, and no lock was lost.

| scenario | the change took | longest gap |
|---|---|---|
| `replace-witness` | 12.8 s | 103 ms |
| `grow-witnesses` | 22.8 s, which missed the drill's 20 s, at a load average of up to 96 on 32 cores | 45 ms |

# A transfer waited, with its locks, behind the reservations of a failed shard

**Found by** a [reading of the reservations](../provider-keys.md). A ledger test then had one key reserve for pins whose home was shard 0, until it was refused.
A pin whose home was shard 1 could reserve nothing.

**Cause.** A pin keeps its reservation until its home says how the transfer ended. All homes shared the key's 64 MiB and the allowance's pool,
so one that was down could keep all of both. Transfers between healthy shards then waited for its return, and so did all who wanted their records.

**Fix.** Under rules 2 both limits are split evenly between the shards that can be a pin's home, as the pool of
[remembered commits](failed-shard-blocks-client-on-healthy-shard.md) is. A transfer can wait behind a failed shard only if that is its own home, and then its lease ends the wait.
The last reservation of each share may pass it, so the shares are smaller by that much, and one key still adds at most 65 MiB to a full shard.
The sums by home are rebuilt from the pins, so checkpoints keep their bytes.

**Test.** `TestReservationsForAFailedHomeHoldUpOnlyItsTransfers`, which also loads a checkpoint and undoes a release.

**What failed.** Making the pool's shares smaller too [left some of them one byte](transfers-starve-for-reservations.md).

**Cost.** With many shards, large transfers that all have one home take turns sooner: at about 3 MiB in the last of 16 shards. A small pool can be passed by
one reservation for each home. Two shards are as before.

**Not built.** A time limit on the wait would free the locks, but would fail transfers that need no failed shard.

# After an outage, a shard changed its leader without end

Found by an independent test of shards.

**How it showed.** A shard had lost its majority for 40 s while two large transfers were committed at their home. On links of 100 Mbit/s it then changed leader every second, for as long as anybody watched.

**Cause.** The home states unfinished commits again twice a second. The surviving witness kept 64 MiB of those copies, and sent all of them to the leader every 300 ms. That overflowed the link's queue, which
was dropped with the countersignatures in it.

**Fix.** A witness keeps about 1 MiB of each shard's parcels, since their facts come again, and gives the leader about as much at a time. It repeats them a second later for each MiB, and allows the leader as much longer.
It keeps the oldest and not the newest, because the leader's debt is dated by the oldest, and could otherwise be renewed for ever.

**Test.** `TestAShardResumesUnderABacklogOfParcels` in the simulator. Before, it sent 1,159 MiB and took six epochs.

**Cost.** A leader can withhold a large outcome for up to two seconds more. A backlog of large transfers drains at one parcel for each restatement.

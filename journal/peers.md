# Driving the peers

A ratio means little if the peer was used badly. `peers/` drives each with lockledger's own generator and checks, and
acquires and releases in separate calls. The figures here are single runs of 3 to 5 s flat out, on a 32-core AMD EPYC
virtual machine that was doing other work. They chose between ways of using a peer, and are not for quoting.

## PostgreSQL 18.6

72,000 grants/s with 300,000 records. `BEGIN` and `SELECT ... FOR SHARE` go in one round trip, as do the updates and
`COMMIT`. A read ends in `ROLLBACK`, so it never waits for a standby. That means its locks are not replicated, unlike
lockledger's. Keys are integers, plans are prepared, and the table is vacuumed after loading.

Standbys made one after another never all connected: each base backup's checkpoint removed log that the one before still
needed. Replication slots fixed it.

## Valkey 9.1.0

Each connection sends all waiting commands as one pipeline. The server's one thread is the limit.

| shared locks | one node, 500,000 records | 1+4, 100,000 to 300,000 records |
|---|---|---|
| a Lua script (50225a3) | 93,000 | 29,000; 40,000 with back-off and `WAIT` |
| `SADD`, `PEXPIRE`, `MGET`, with no script (11f7b1b) | 134,000 | 23,000 to 24,000 |
| the same on 8 connections; with 600 workers | 98,000; 115,000 | |

A script call averaged 16 µs and a plain command 0.5, so the single node takes shared locks without one. That raises the
bar for lockledger. With replicas the script stays: a reader that signs in, finds a writer and leaves is in the way for a
whole sync. Noise is large: the chosen setting for one node also gave 75,000 on a busier machine with 200,000 records.

What went wrong:

- Trying again every 200 µs spent the server on polls: a million `EXISTS` in a few seconds. Pauses now double up to 20 ms.
  There is still no queue, so at the peak a writer on the hottest record can wait for seconds.
- `WAITAOF` alone took a second a call at light load. It seems that a replica answers before it has synced, and next on
  its one-second timer. `WAIT` before it brought the median to 2 ms.
- `WAIT` and `WAITAOF` in one pipeline hung: `CLIENT LIST` showed the connection unblocked, with the second command
  still in its buffer. They are now sent apart.
- With `--io-threads 4` three runs of three timed out (the one I watched stalled while loading), so it is unmeasured.
- Unexplained: with replicas, p99 was 35 to 60 ms even at 1,000 grants/s, as if waiting for a timer. `--hz 500` gave 20 ms
  in one run and is kept. Don't read that curve as the best that Valkey can do.

## etcd

A free lock costs one transaction, which joins the queue, looks for conflicts and reads the value. Clients talk to the
leader. conda-forge's 3.4.16 gave 4,900 grants/s (100,000 records), and 3.7.5 gave 10,000 (300,000), so compare with a
current one. `peers.json` records the version. It loads and checks only 30,000 records a second, which is why the
comparison uses 1 million records and not 3 million. Fewer records make the hottest one hotter, for every system alike.

## Side by side

One run with 3 million records, took 12 minutes. Peak grants a second: lockledger 333,864, Valkey alone
149,616, PostgreSQL 78,824, Valkey replicated 34,632, etcd 11,918. The aims were 4 times the first peer and 8 times the second; we have
2.2 and 4.2. PostgreSQL's p99 jumps between 2 and 50 ms from one 3-second step to the next, which we did not look into.

At 9d1b3a4 the peaks were 442,168, 136,102, 73,566, 39,908 and 11,455: 3.2 and 6.0 times. An earlier run had 453,000, 144,000 and 89,000 for the first three,
so most of the second ratio's rise is PostgreSQL's variation.

At 5c2bbd97, with a million records on a quiet machine, the peaks were 408,798, 127,860, 76,427, 36,251 and 5,170: 3.2 and 5.3 times. That etcd was 3.4, on 100,000 records.
The main job had 731,000 flat out, so something else holds lockledger back here. We suspect the hottest account, which is half as hot again and has 7 s to gather all the workers.

## Not done

ZooKeeper, failover of any peer, and hand-offs on a hot record.

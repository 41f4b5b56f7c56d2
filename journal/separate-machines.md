# Faults on separate machines

The local drill cannot lose an unsynced write, since the page cache outlives a process, and its partitions are proxies.
So the same checker was run against a cluster on separate machines, by somebody who had written none of the code.

They were virtual machines whose traffic passes through tunnels that use their cores; processors vary. Five witnesses and
two coordinators had 4 cores each, and the client 8. The tunnels make every round trip about 3 ms, so "2 ms between sites"
could only be added on top of that. One transfer on the idle cluster took 13.2 ms.

A power loss here kills the processes without closing their connections, and drops the disk's unsynced writes. It keeps
`/dev/shm`, which a real one clears, so a node came back in one of two ways: with its marker, or without. The first is the
harder case: the marker is then newer than the disk.

## The deploy guide

Each machine made its own key, and only public keys, certificates and the cluster file travelled. The cluster served on the
first try. The machines had no systemd and no sudo: the nodes ran as the `lockledger` user in a loop that restarts them
after a second. **The units have never run under systemd.** `systemd-analyze verify` found no fault in their text.

The guide left out four things, now added: a new cluster opens only when all its witnesses are up, a coordinator's
commands, where `--listen` goes, and how much a leader sends. It also said that an operator submits an order to revoke,
but a worker's profile did it too. That is harmless, since the owner signs the order.

## The runs

Each is `lockledger drill faults --profile worker --rate 20000`, while faults were injected from outside. These are all the
runs that were made; none was repeated.

| run | commit | shards | seconds | grants | commits | violations | failed calls | longest gap | new proofs, findings, reports |
|---|---|---|---|---|---|---|---|---|---|
| A | 964c90d | 1 | 235 | 3,992,712 | 562,309 | 0 | 514 | 7.6 s | 0, 0, 3 |
| B | 964c90d | 1 | 200 | 3,646,759 | 510,364 | 0 | 0 | 392 ms | 0, 0, 3 |
| C | 964c90d | 1 | 110 | 2,123,209 | 298,718 | 0 | 0 | 619 ms | 0, 0, 1 |
| D | 846927e | 2 | 270 | 4,599,310 | 644,560 | 0 | 0 | 3.5 s | 0, 0, 23 |

No node crashed, and no run needed an operator or `--vouch`.

**A: power and partitions.** Power losses of one witness (four times, once with an emptied disk) and of the leader (twice).
All seven nodes lost power three times: without markers, with markers, and with two witnesses' and both coordinators' disks
emptied. Service resumed 2 to 5 s after the nodes were started. Then the standby cut off from the witnesses, three witnesses
unheard by both coordinators, a 2:3 split, the client deaf for 8 s, and pauses of a witness, the standby and the leader.

The failed calls were all `ErrLost`. Several of these outages outlast the 5 s lease. With markers kept, the witnesses went
from `resuming` to `recovering` by themselves, as they should when no peer stayed up.

**B: a bad network, bad disks and wrong clocks.** 20 ms between sites, then also 10 ms of jitter and 2% loss, with
reordered and repeated packets. The leader and a witness lost power meanwhile; the longest gap is that failover. One disk at
20 operations a second, then all five at 50. Clocks were stepped and put back: a witness's by a day, the coordinators' by an
hour, all witnesses' and then the client's by ten minutes. Slow disks and clocks caused no change of epoch.

Two disks were then full for 40 s. Those witnesses stopped 19 times with "no space left on device", while the other three
served. Both had caught up about 4 s after the space was freed.

**C: operating.** A rolling restart by the runbook, the leader unheard by all witnesses for 8 s (the longest gap), and two
revocations. A revoked worker's next call was refused, its `run` stopped its command, and its lock passed on 3.9 s after the
order. The revoked leader made way to the standby within a second.

**D: transfers across two shards.** 29 faults drawn at random, 3 to 9 s apart. Eight were power losses of all five
witnesses at once, two of them 5 s apart. The rest were single power losses, an emptied disk, pauses of a leader, and cuts
between a leader and the witnesses or the client.

## What was found

- **A client's clock step makes false reports.** After the client's wall clock went back ten minutes and forward again, it
  reported twice that the honest leader had let a request "sent 9m37s later" overtake a write. A report convicts nobody.
- **Honest leaders collect reports.** Losing the leader or a quorum leaves `void-receipt`, and overload or a bad network
  leaves `overtaken`, up to about 30 ms past the 50 ms tolerance. Nobody should take a report alone for a sign of cheating.
- **A witness with a full disk flaps.** It loads, counts as good for a moment, and stops again, so `status` may show it as
  good. Nothing broke, but `--safe-to-stop` could then count on it. It is now shown as `disk full`, and not counted (b9d96e8).

## Not tested

- P5 is not checked against a running cluster. `status` showed the shard as down whenever three witnesses were.
- No machine was swapped for a new one, since its key would have had to travel. An emptied disk is the data directory and the
  marker removed after a power loss.
- No 4 KiB block was ever half written.
- The checked load was 20,000 grants a second. [scaling-out.md](scaling-out.md) has power losses at the peak.

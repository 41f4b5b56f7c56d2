# Starts and refills: what they wait for

## The problem

With 3 million records, service came back 10 to 16 s after every node was killed, and an empty witness took 24 to 43 s. The targets are 7 and 20 s.
The plan was to load in parallel, and to stream a fresh snapshot. We timed the stages first, on one busy machine of 32 cores, and built two other things.

Five witnesses were killed after 40 s at 120,000 grants a second and 10 s at about 184,000. Each was then loaded by itself, with its files in the page cache:

| stage | seconds |
|---|---|
| checking the log and the checkpoint | 0.3 to 0.5 |
| loading the checkpoint | 0.9 to 1.8 |
| replaying the log after it, 53 to 445 MB | 2.4, 5.3, 7.4, 10.2 and 11.2 |

Reading, checking and first touches already run beside the loading, so more threads there could gain about a second. They were not built. A start is its replay.

## A kill was slower than a power cut

The nodes' logs showed the shard waiting for the fifth replay, though it needs three ledgers. When every witness has restarted, nobody can confirm another's run, so an epoch needs all five view changes.
A witness [could already sign one while it replays](failures-at-the-peak.md), but only if it had no marker, as after a reboot. With a marker it loaded first, to see whether its ledger has the marker's tip.

The log can answer that too. Now such a witness starts early if its log has that batch. It may give up its run while it replays, but it resumes the run only afterwards.

On the disks above, service came back after 13.0 s before the change, and after 10.7 s with it, when the slowest replay ended at 13.7 s. That is one pair of runs. The gain is the time between the third replay and the fifth.
Our first pairs showed no gain. We had killed the nodes as soon as they served, so the slowest had no marker at the next start, and both programs took the quick way.

The simulator's tests are `TestAfterAKillTheShardWaitsOnlyForLedgersThatItNeeds` and `TestKilledWitnessResumesOnlyOnceItHasReplayedACurrentLog`.

## A refill waited for a limit that it did not need

The store writes a checkpoint at up to 192 MiB a second, to leave the disk to the log. That also held back a witness that refills, or saves its state as it exits, though no round waits for either.
Those now write as fast as the disk takes it, still 256 KiB at a time. In `drill faults --scenario refill` the copy took 5.0 s before and 1.9 s after, in one run each, and the longest gap between grants was 28 and 39 ms.
It gains nothing on a link slower than that limit.

## Not built

- **A fresh snapshot for a refill.** From memory, the source would have to keep every changed record until a slow link has taken it, so the checkpoint's way would have to stay as well.
  From a file that is still being written, the copy would take that file's 7 to 10 s, where it now takes 2 on a fast link. It would save the log of 8 to 20 s.
  By arithmetic that is 2 to 4 s on a link of 60 MB a second, where the copy alone takes 17, and a loss on a fast one.
- **Fetching further ahead while catching up.** A witness [already asks for the next reply](catching-up.md) before it replays this one. In a profile of 4 s after a refill, its core was busy for 87% of the time,
  and spent 89% of that in the ledger's replay and 5% in parsing. So all other work is under a quarter of catching up, and the rest must come from a cheaper replay.
- **More frequent checkpoints.** They would shorten every replay, but [cost the round](starting-sooner.md), which comes first.

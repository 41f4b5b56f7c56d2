# Granting when every witness is slow

## Problem

`TestNoStormOfEpochs` demands a grant in the last 9 s of each overload. In one case every job beside a witness's core takes
0.4 to 2 s, and it failed. The explanation at the time was that a grant must then take about 10 s, and the test was weakened
(3396e5f). But a round is one check and one sync, behind at most one other sync: about 3.5 s. The rest was ours.

## What was wrong

One seed is luck, so each step ran 40, for 40 simulated seconds each, with three witnesses. All the fixes are in 5e8a5d3.

| step | seeds that fail the test | changes of epoch, in all | longest gap: least, median, most |
|---|---|---|---|
| before | 40 | 132 | 10.7, 23.3, 38 s |
| 1. the leader is not timed while it waits for witnesses | 21 | 0 | 7.1, 9.8, 14.6 s |
| 2. a small batch without MACs is checked in one job | 15 | 0 | 5.5, 9.1, 11.6 s |
| 3. a renewal carries the operations that wait | 0 | 0 | 3.7, 4.1, 6.8 s |

At 37ae1ea, with the bound described below and other changes to the client, the gaps were 3.5, 4.2 and 4.8 s.

1. A witness stopped the 600 ms while it was busy itself, but not while its peers were, and it never stopped the 3 s. So
   witnesses deposed a leader for not settling what they had not yet signed, and the next for lacking seals that they had not
   yet saved. Gossip already says what each disk holds, so the clocks now run from when f+1 have what the leader needs.
2. Renewals and resent frames have no MACs. A batch of only those waited for a second job to check their signatures.
3. A client keeps about three frames in flight, and empty renewals count. With long rounds they alone kept the pipeline full:
   in one trace a release waited from 2.9 to 9.9 s while only empty frames left. Pacing could also put a renewal off.

## Options not built

- **Longer time-outs** would slow every failover, and fail again at the next level of slowness.
- **Stopping the 3 s whenever a witness is busy,** like the 600 ms. Under load it always is, so a leader that never settled
  would stay for ever, and no lease would run out. No test held that limit; `TestLeaderThatSettlesNothingIsWishedAway` now does.
- **Carrying operations in every renewal.** In an outage that would turn commits which are known to have failed into unknown
  outcomes. A renewal takes them only if a frame has been certified since the last one left.

## Mistakes

The first excuse had no bound. The staged scenarios, which hide peers' tips, then never left epoch 1: a peer that seemed to
lag for good shielded the leader for good. It now ends after 10 s, and compares only the lengths of logs.

## What remains

In all 40 seeds some call still ends with `ErrLost`. A round of 3.5 s and up to 1 s until the next renewal use up the 4.5 s
for which a lease of 5 s is trusted, and a client cannot tell that from being cut off. Only a longer lease helps.

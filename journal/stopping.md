# What a node does when it is told to stop

## Problem

The `rolling-restart` scenario stops the leader with SIGTERM one second after its standby was started. A coordinator keeps no
log and puts checkpoints off, so the standby was still replaying, and grants stopped for 1,827 ms against a target of 500. The
scenario was made to wait (d42e9e7), which moved the duty to every operator. With the wait removed again (135ed8f) the
gap was 450 ms on 100,000 records and 2,634 ms on a million. It depends on how old the last checkpoint happens to be.

## Options

`drill faults --scenario rolling-restart --rate 120000 --records 1000000`, all on 20 cores of one machine, one run each. The
middle rows are 85f9eae with one call removed.

| on SIGTERM | longest gap |
|---|---|
| exit at once | 2,634 ms |
| write a checkpoint, then exit | 173 ms |
| lead on until a standby has caught up | 8 ms |
| both (85f9eae) | 43 ms; 10 ms on 100,000 records |

Only the wait bounds the gap. The checkpoint alone was enough here because it loads in 0.6 s, but one of 3 million records
takes 2.6 s. It stays because it bounds the wait, and the time for which a witness is missing:

| a witness, under 290,000 grants a second on 3 million records | to stop | to start |
|---|---|---|
| SIGKILL, at the same moment; at the end of the load | | 11.7 s; 15.0 s |
| SIGTERM | 5.0 s | 2.6 s |

- The leader waits for a standby that nobody hears, since one that is loading cannot be told from one that is dead. The price
  is that the last coordinator takes 20 s to stop, unless the witnesses stop too.
- The links close before the checkpoint is written, so the failover is the usual one and no rule of epochs changes. The
  ledger is first undone, in memory, to its last certified batch. Random runs of the simulator include this as the fault "stop".

## Not built

- **Faster catching up.** The guess was that time went on signatures or on waiting for each fetch. Replay checks no signatures,
  and in a profile of five witnesses' starts the lock rules took 76% and the checkpoint 21%. Overlapping the rest would gain little.
- **More frequent checkpoints** are the only help after a kill. At peak load one already takes about 7 s at its capped rate,
  and they would cost every second of service to shorten a rare start. So a killed node still replays for up to 15 s here, and a leader
  that is killed while its only standby replays still leaves a gap, which is [now shorter](spares.md).

# One worker's large transfers stopped everybody else's

Found by an independent test of the clients' record. The allowance brought it about. It showed in three ways, with 16 shards on nodes of 4 GiB.

| name | how it showed |
|---|---|
| large-transfers-starve-other-keys | Beside transfers of 900 KiB, none of another key's transfers of 9 bytes committed in 20 s. |
| the same | Each of those ended at its deadline with `ErrUnknownOutcome`, though it had been refused. It kept its locks, and was sent again without end. |
| dead-reservation-stops-other-keys | A worker that was killed in one such commit stopped another key's small transfer for its whole lease. |

**Cause.** The pools of remembered commits and of reservations are split between the other shards, so one transfer can be several times a part. It was let in all the same, and then no key had room.
A caller that gave up could withdraw a commit that waited for a reservation, but not one that waited at its home.

**Fix.** Both pools go by one rule, `admits`. A part could always be passed by 1 MiB. That room is now there for any session which would have had room alone, if its transfer fits, by its size, and leaves a seventh as much free.
So one worker cannot take all of it. Such a session may also borrow what the other parts leave free, which lets its large transfers through too. This goes by session, so that a dead worker does not stop its own key's next.

A commit that waits at its home is withdrawn when its caller gives up, and the call gives the context's error. One that is on its way then is still unknown, but is released if it is refused.

| the cases, on real nodes | before | after |
|---|---|---|
| small transfers beside large ones, in 20 s | 0 | 84 to 248, and none failed |
| the slowest transfer after a worker is killed | 60 s | 43 to 194 ms |

**Tests.** `TestOneWorkersLargeTransfersStopNobodyElses` and `TestACommitThatWaitsForRoomHoldsNothingOnceItsCallerGivesUp`.

**What failed.** Giving every session the room by size let one client keep 1 MiB more for a failed shard, and `TestCommitsThatWaitForAFailedShardFreeTheirHome` allows it four commits.

**Cost.** If many sessions borrow for some shards and others then fill the rest, a pool takes up to twice its share. Refused transfers still have no queue, so once several workers fill a whole pool with large transfers, another large one may wait for long.

# Claims that add up

**The problem.** A claim replayed its whole period on about one core. That took 12 µs for each call here, so a month at the main job's rate was about two months of work, and a stop lost it all.

**The choice.** The keeper counts each hour with the claim's own code, and a claim adds the hours. The same code cuts an uncounted period into hours and replays them side by side, so there is one way to count.

| option | |
|---|---|
| One replay that runs for ever in the keeper | It needs no overlap, and its counts are ready within minutes. But it must be rebuilt after each restart, and would be a second way to count beside the one that a claim needs. Not built. |
| **A replay for each hour, from a saved state** | Built. Each begins a minute early and ends up to ten minutes late, and its counts are ready an hour or two afterwards. |

**What kept hours from adding up.** I had expected only to add the counts. Four things depended on where a period began or ended:

| what | cure |
|---|---|
| A late call whose time is in doubt is not claimed if it may lie outside the period. | Such calls keep their range of seconds in a row of their own, and are judged against the claim's period. |
| The replay ended 15 s after its period, and later reports were lost. In 30 s of overload that made 4 of 6 million calls unknown. | A claim reads on while any call of its period is open, for up to 10 minutes. |
| Calls that gave up unsent behind a gateway were dated by the frame that later covered their report. | They are dated by the report. |
| A worker that asks again on its link looks like one that has moved, if the replay has not seen it name that link. Its late grant was then listed apart. No saved state has the link. | Each hour hands its links to the next. Hours that run side by side cannot, so each notes the links that it took for new, and is replayed again if one was not. |

The last took three tries to show in a test. A lost reply, and then a lost grant, gave equal counts without the cure, because the gateway repaired those itself. It needs the worker to ask again before the grant comes.

An hour also notes how many seconds the witnesses had vouched for. If a witness that was away brings more statements, a claim counts that hour again while its log lasts.

**Calls that outlast their hour.** A standby can wait days for a lock, and no hour's count can wait for that. At first such a call counted as it stood 10 minutes after its hour, so a late grant to it was missed.

| option | |
|---|---|
| Freeze it in a whole replay too | The counts would be equal, and both wrong. |
| Replay on until it ends | Every claim would replay the days that the standby waited. |
| Have each hour note the grants that it cannot place, and join them later | The charge needs the receipt's times and the laps around the grant together, so it would be a second meter. |
| **Hand the open request to the next hour** | Built. It takes about 400 bytes in each hour's file. The next replay adopts it at the batch where the last one stopped, and the sum takes the last word on each call. |

Hours that run side by side guess that nothing has happened to a call since it was last seen. Each notes the states that it was given, and is replayed again if one proves wrong.

Writing that down showed three more faults:

| what | cure |
|---|---|
| Each shard stopped reading once its own calls had ended, but a call across shards is judged by the readiness of all shards' witnesses. | All shards read on to where the last one stops. |
| The 10 minutes were measured once for each stretch of log, and by a second at most. On a quiet shard they could last an hour. | They are measured at each batch. |
| A wait is timed by the witnesses' clocks and its grant by the worker's. At 10 parts in a million, a day's wait would make a prompt grant 0.9 s late. | Under rules 5, one part in 2,000 of the wait is not charged. |

**Measured.** `TestClaimsAddUpToOneThatIsReplayedWhole` has two shards and hours of a minute, direct and through a gateway. An agent's sessions are ordinary ones in the log, and have no case of their own.
A claim over 744 hourly files took 1.0 s from a cold cache on four cores of a busy machine, beside a target of 5 s. The files were made up, each with 25,000 links, which take 2.4 MB an hour. [A real hour](an-hour-of-books.md) takes 22 minutes to count.
The meter reads only the steps of records that have waiters. That took a log of 11.4 million grants from 62 to 36 s, with the same counts.

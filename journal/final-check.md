# The final check

The check was made by a model that wrote none of the code or tests. It was meant to run on separate machines, with a
30-minute soak. **Neither was done:** three requests for machines, for 30, 18 and 8, were refused, and two cores were left.

- There are no figures for a soak. Whether p99.9 stays within three times p99, and memory within 2 GiB a node, and whether
  memory and disk stay flat for 30 minutes at 120,000 grants a second, is not known from this check.
- This code has not met a real loss of power or a real partition. The [runs on separate machines](separate-machines.md) came
  before the capped retention clock (fd2f8ea), the sampling of signatures (6ca59a9) and urgent releases (104184c).
- The loads below are 1,000 to 5,000 grants a second.

What did run broke no promise.

## A second record and checker

The drill's checker should not be the only word, so the check had a client and a checker of its own, which share no code
with `internal/drill`. They were not kept. The client uses the public API: 12 sessions, with leases of 1 and 5 s, on 2,000
records of which 16 are hot. It reads, transfers among up to four records, repeats `Once` ids, holds past a lease, and
abandons calls and commits. Every value names the job that wrote it, and at the end all records are read.

| promise | what the checker demands |
|---|---|
| P1 | No conflicting grants overlap, from `Acquire`'s return to the last moment at which `Lost` was seen open. |
| P2 | Each acknowledged write is read later. Each grant has the value and version of the last saved write with a lower token. |
| P3 | Tokens are distinct. Conflicting grants come in token order. No request has a lower token than one granted before it was sent. |
| P5 | Nothing sent after a quorum was lost is granted or committed before it is back. This needs the times of the faults. |
| P6 | A transfer is read in all its records or in none, and in none after an error other than `ErrUnknownOutcome`. A `Once` id is saved once. The balances add up. |

It caught each of eight faults planted in a true record: an overlap, a stale read, swapped tokens, half a transfer, a lost
write, a failed write that was saved, an id saved twice, and a grant without a quorum.

## Runs on one machine

These are all the runs, at d53787f unless another is named. Each cluster, its load and the checks shared two cores.

| run | shards | faults | grants, drill | grants, second client | violations in either |
|---|---|---|---|---|---|
| no faults, to try the checker (ee9a245) | 2 | 0 | | 5,948 | 0 |
| `drill faults --seconds 70 --rate 1500 --records 10000 --seed 101` | 1 | 120 | 76,912 | 30,797 | 0 |
| the same with `--seed 102` | 2 | 130 | 72,327 | 16,731 | 0 |
| three witnesses paused for 6 s, twice | 1 and 2 | 3 each | | 12,399 | 0 |

The second client joined the drill's cluster for its first 55 s, so it saw the same kills, pauses, cut links and spoilt
disks. There the drill alone checked P5; in the last row the second checker did. A killed process keeps its page cache, so these runs lose no unsynced write.

Scenarios, each with `--rate 2000 --records 10000`, had no violation and displaced no waiter:

| scenario | longest gap | target |
|---|---|---|
| `kill-witnesses`; `hang-witnesses` | 16 ms; 11 ms | 50 ms |
| `kill-coordinator-degraded` | 24 ms | 500 ms |
| `hang-coordinator-degraded` | 623 ms | 1 s |
| `lose-quorum`; `vouch`, each with an outage of 3 s | 3,266 ms; 3,127 ms | |
| `rolling-restart`, built without its wait for the standby | 28 ms, which says nothing about full load | |

### Cheats

Times are from the first lie until the expected charge could be fetched from the witnesses.

| run | caught within 2 s | median | slowest | pieces that pass both verifiers | violations |
|---|---|---|---|---|---|
| `drill lies` | 44 of 44 | 62 ms | 1,143 ms | 44 of 44 | 0 |
| three cheats, to try the script | 3 of 3 | 319 ms | 1,080 ms | 7 of 7 | 0 in 62,448 grants |
| each cheat under the second client: 19 with one shard, 25 with two | 44 of 44 | 191 ms | 1,203 ms | 75 of 75 | 0 in 656,840 grants |

The last two polled `lockledger evidence list`, which adds to their times. No proof or deposing finding named an honest
coordinator. They had two coordinators, so a cheat with an accomplice left no honest one. After `fork-in-collusion`,
grants stopped for 7.5 s, until both were restarted. After `staged-crash` there were two gaps of up to 1 s. Some calls got
`ErrLost` in both. No other cheat caused a gap over 300 ms.

## Fault tests that were changed

A fault test may be replaced only by one as strict. The changes below are from `git log -p` on the tests, the drill and the
simulator, where the lines removed held a number, a time or an assertion. What is restored is in d53787f.

| change | as strict? | what it no longer showed | now |
|---|---|---|---|
| d42e9e7: `rolling-restart` waits for the standby | no | The gap when the leader stops before its standby has caught up: 1,827 ms at full load, against 500 ms. The exit status never depended on it. | Restored later, and [the system fixed](stopping.md). |
| 02214de: each waiter's place is confirmed | for the promise, yes | A request that is passed before its receipt by one sent 100 ms later. That happened once, under overload, and the cause was never confirmed. | Left. The promise now says "certified receipt". |
| 02214de: dead waiters are killed processes | yes | 100 sessions starting at once, which 3f3ee4f had added minutes before. They still die at once. | Left. |
| 02214de, not in its message: `TestMassExpiry` went from closed links to silent ones | no | That a closed connection frees no lock before its live holder's `Lost` closes. | Both run, and pass. |
| 3396e5f: `TestNoStormOfEpochs` demands a certified part, not a grant | no | That clients get grants, in all eleven cases, though one had failed. | Restored for ten. **With every witness's jobs taking 2 s, the system fails the old limit of 9 s:** grants stopped for 20.9 s, and a call later got `ErrLost`. Restored later for all, and [the system fixed](slow-witnesses.md). |
| fd2f8ea: the ledger's random tests keep records for 1.5 s, not 4 minutes | no | The new clock needed a short retention, but fewer records lapsed: 111, 241 and 13 in three tests, down from 176, 455 and 67. | Each seed also runs with 0.9 s: 321, 724 and 165. |
| 641881f, not in its message: `TestLeaderIsNotBlamedForAnOutage` went from a hung majority to unheard witnesses | another fault | A bare majority after a pause. | Both run, and pass. |
| 641881f: a third of the random runs aim at leases, and stage no first storm; 7ed4f26: clock steps go forward half the time, not two thirds | for each seed, no | Nothing in kind. Those faults are rarer. | Left. |
| d5a420c: the commit model's worker spans two of three shards | no | An honest and a buggy worker both on all three shards. That search did not fit in memory. | Left. |
| 6ca59a9: a false signature no longer ends a history | a change of design | It is reported, and `TestHistoryReportsAFalseSignatureAndGoesOn` demands that. | Left. |
| e047fd4: CI runs `e2e` apart from the other packages | no | A healthy holder's lease of 2 s beside 45 packages under the race detector. It was lost there once. | **Cause unknown.** Reading the renewal code showed no bug. The 1,000 waiters of `TestDeadWaitersLeaveTogether` were in the same process at about that time, and still are. [Reproduced later](starved-holder.md). |

Every test that `docs/promises.md` names exists. But gaps and displaced waiters never fail the drill, and of its twelve
scenarios CI runs only `restart-all`. So no test that can fail holds the refill's 30 s, or the gaps with real processes.
Since then a displaced waiter fails the drill, a missed target is named, and CI runs all twelve.

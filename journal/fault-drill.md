# The fault drill: checking promises from outside

## Problem

The simulator runs the cores, but not the sockets, files, signals and timers around them, and whoever writes a system
tends to write its mistakes into its tests. So `drill faults` breaks real processes, and judges them only by what
clients sent and got back through the public API. The checker (`internal/drill/history`) imports nothing of the system;
a test enforces that. It has to cope with 120,000 grants a second for 30 s.

## Decisions

**Unknown outcomes are settled by following values backwards.** The usual way leaves a commit without an answer open
for ever and lets the search decide. That is exponential in the number of them, and cannot say whether both halves of a
transfer went the same way. Here each value names the job that wrote it, and each job recorded the value that it
replaced. One last read of each record therefore gives its exact list of saved writes. Lost writes, half transfers,
failed commits that were saved and repeated `Once` jobs all become counting. The last read is exclusive, with the
clients still open, so it also finds a lock that a cancel leaked.

**Porcupine gets windows, not records.** Its search keeps a bit set per step, so memory grows with the square of a
partition: by arithmetic 4 GB for a hot record with 180,000 operations. That was read from its source and not tried.
Two exact reductions make it linear. Of the reads of one version only the first to return and the last to start
matter. And as versions are numbered, the history can be cut every 256 writes, if each window also gets the later
operation that returned first. 3.6 million jobs, 360,000 of them transfers through one record, check in 5.6 s on 8
cores (`go test -bench Check ./internal/drill/history`). With the writes known, a direct scan would do the same job;
porcupine stays as a second opinion by other authors.

**A grant's validity is a lower bound.** The obvious recorder has a goroutine note when `Lost` closes. If that
goroutine runs late, the grant looks valid for longer than it was, and a correct system is accused. Instead the worker
reads the clock and then sees `Lost` still open. Scheduling can only shorten such an interval.

**Clients that die are processes.** In one process a client can only be closed, which frees its locks. The drill
drives child processes over pipes, on its own clock, and kills them while they wait, hold or commit, or pauses them
past their lease.

**One proxy per pair of members.** A proxy in front of each node cuts only the connections dialled to it. Each member
gets its own signed cluster file with its own proxies instead. The measuring scenarios run without proxies.

**Gaps do not decide the exit status.** They depend on the machine. Promises, displaced waiters, recovery and nodes
that crash do. A miss is named in the last line, since a gap of 1.8 s once sat in the table above the word "passed".

## Can it fail?

Each rule has a spoiled history in the unit tests. Eight bugs were also put into the real system, one at a time
(`--seconds 30 --seed 1 --rate 1000`, on d42e9e7).

| bug | what the drill said |
|---|---|
| `Commit` returns before the acknowledgement | 2 acknowledged writes lost, 2 commits without a quorum |
| a commit of three writes drops the third | 157 violations: half saved, write lost, money not conserved |
| a `Once` id is not written | 419 jobs not once only |
| `Lost` never closes | 8 conflicting grants |
| a cancelled request stays in the queue | calls unanswered, final read never granted |
| a quorum is 2 of 5 | service did not resume |
| a restarted witness trusts any disk | **nothing** |
| `Lost` relies on its timer, and does not read the clock | **nothing** |

The guess that random old and empty disks would expose a trusting witness was wrong. It does harm only if it helped a
bare majority to save a write and next meets just those that missed it, and otherwise it quietly catches up. The
episode "a bare majority forgets" stages that. Seeds 1 and 2 then both caught the bug, as a cluster that never served
again. When a cluster is stuck the final reads fail, so the drill reports the stall and cannot name the writes lost.

The timer bug needs the holder to ask before its timer fires on waking. The drill now puts the question in the pipe
before it sends SIGCONT. Seed 1 then showed 6 conflicting grants in 40 s and seed 2 none: it is still a race.

Neither a skipped sync nor a skipped echo was tried. The drill cannot see them: a killed process keeps its page cache,
and these coordinators do not fork. They belong to the simulator and `drill lies`.

## What it found

No broken promise, in 15 runs of the mix of 30 to 75 s (3, 5 and 7 witnesses; 1 to 4 shards; 1,297 faults) and every
scenario. The scenarios found slow recoveries. These figures are from the first cluster that ran (8901fe5), asking for
120,000 grants a second on a 32-core machine that other work kept busy; 63,000 to 106,000 were reached.

| scenario | longest gap | target |
|---|---|---|
| two witnesses killed; hung | 13 to 29 ms; 15 ms | 50 ms |
| leader killed; with two witnesses down | 60 ms; 63 ms | 500 ms |
| leader hung; with two witnesses down | 1,226 ms; 1,236 ms. Shortly before 3f3ee4f the second took 677 ms | 1 s |
| third witness back after a kill; after a reboot, with `--vouch` | 1.3 s; 1.4 s from its start | |
| everything restarted, two witness disks and both coordinators' old or empty | 3.0 s from their start | |
| 3 million records refilled | 47 ms, and it took 32.6 s | 50 ms, 30 s |
| leader stopped 1 s after its standby restarted | 1,827 ms | |

In the last row the standby was still catching up. The scenario was first made to wait for it, which hid the fault.
The wait has since moved [into the leader](stopping.md).

## Mistakes in the tests

- Workers are a closed loop, and one for each 20 grants a second was too few once a round took 30 ms. There is now
  one for each 10, and the report gives the rate reached.
- The queue that checks that waiters keep their places spaced them 100 ms apart. On an overloaded machine it once
  reported two displaced, which a swap before the fault would explain. Each waiter now starts only when the witnesses
  list the one before.
- The first 100 dead waiters were clients in the test process whose links were cut. Under the race detector on two
  cores their TLS handshakes starved the other tests. They are now `lockledger run` processes that get SIGKILL.

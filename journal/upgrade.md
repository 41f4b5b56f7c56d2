# Upgrading

This page has the design of the upgrade from format 1, and then [a trial of every upgrade to 0.5.0](#from-every-release-to-050).

## The problem

Format 2 changes every signed layout, since format 1's names for sessions allowed wrong grants. What 5eb5092 wrote must still open whole: running clusters,
backups, archives, proofs and evidence. A real cluster's witnesses are at separate sites, each with only its own disk, and a killed cluster of several shards has
transfers that are committed at home and not yet at their pins. fa8fb3d is the result.

## Offline, and converted once

| option | |
|---|---|
| In place, while serving | The old log's last batch is not final until a new opening is certified, so witnesses would run both formats at once. Not built. |
| Backup and restore | It gives a new id, so every key is enrolled again. It loses evidence and leases, and needs the old cluster running. |
| Each site converts its own disk | Tips differ. In the fixture that was killed, one witness of three has transfers that the others lack. Sites would start from different states. |
| Each site converts everybody's disks | Two sites that are given different subsets still differ, and every disk travels to every site. |
| **Fence at each site, convert once, install everywhere** | Built. One file, with one hash to compare. `up` takes the same three steps, so they are tested as one path. |

The choice of tip is the rule for an opening: the highest among all 2f+1 disks with at most f emptied, or among f+1 on the operator's word. Those tips hold every
certified batch, so they are already a cut, and no shard has to be replayed further. A worker's cite above them is false and ignored. A parcel from above them is
certified, so it proves that too many disks are old, and stops the conversion.

The **fence** is a file that passes for a checkpoint of storage version 0. 5eb5092 refuses a directory with any unknown version before it changes anything, so no
old file has to be touched, and going back is deleting one file. The fence records the tip. That is how a copy without its newest segment is told from an old disk, and
how a state that was converted before the witness last ran is refused.

Installing happens inside the shard's directory, by moving files behind the fence. Swapping two directories would be shorter, but leaves a moment with no directory, which either
program takes for a lost disk, and fails on a mount point.

**Holders** become sessions that nobody can speak for, and expire by the ordinary notices. Having the upgrade sleep for the longest lease would need no ledger code,
but one job with a lease of five minutes would keep the whole cluster down for that long.

## The frozen reader

Copying the old packages (wire, lock, merkle, ledger, verify, evidence, store) would have kept 8,100 lines. Written again for reading alone, and with the audit's
meter, they are 3,400. Undo, snapshots under way, arenas and prefetching are gone, and of a part only its size and leaves are kept. It audits a log of 16,000
batches in 1.1 s, where 5eb5092 takes 1.0.

A rewrite can differ where no fixture looks, above all in the limits, which decide refusals to the byte. So a scratch build of 5eb5092 ran the reader beside its own ledger, starting
from snapshots, through the ledger's random tests and 160 simulator runs with low limits and several shards. About a million batches gave the same roots, and reached
every statement that applies a batch. That harness is not kept, since it needs the old ledger. The 306 old vectors of proofs and evidence are.

## What was seen

| check | result |
|---|---|
| Six loaded clusters of two shards, killed with SIGKILL | 11 to 50 transfers finished in each. The books balanced, and every value and version equalled that of a copy restarted under 5eb5092. |
| The upgrade itself killed 39 times at random | The same export as an undisturbed one. |
| 3 million records, seven nodes on one machine | 25, 29 and 36 s, in about 4.4 GiB. Other work kept the 32 cores at a load of 60 to 130. |
| The main job, shortened, before and after that upgrade | 116,000 of 120,000 grants a second both times, and 103,000 and then 150,000 in the burst, with no wrong answer. At that load this shows that it runs, and not how fast. |

## Wrong guesses

- We meant an old client to be told to rebuild. It prints only texts of its own, so it says "the server does not speak protocol version 1". The one way to put words in its
  mouth is a false certificate whose role is the message. We left that, and the server's log and the manual give the advice.
- Old evidence was first mapped onto today's charges by name. Format 2 had already dropped two of them, which the old vectors showed at once. Old charges now have numbers of their own.
- Witnesses kept each testimony of a finding apart, and counted them when loading. An old piece has no form that today's code can count, so the upgrade joins them into one.
- A test expected two vouched witnesses of three to give the same state as all three. They gave fewer transfers, rightly: the third had batches that nobody had certified.

## From every release to 0.5.0

Fixtures show that old files open. This trial asked whether a cluster that each release's own programs had run comes through the manual's steps. It used real processes on three crowded cores, and its script is not part of CI.

Each of 0.1.0, 0.2.0, 0.3.0 and 0.4.0 ran two shards, twice. Its own Go client made transfers with ids, and noted each job before it was sent and after it was answered. The cluster also had deletes, a revoked key,
killed coordinators, a restart and held locks. As far as the release had them, it had refused, failed, called-off and dated jobs, a confined key, and commands with `--once`.
In one run the transfers stopped first, and `up` did the rest. In the other the nodes stopped under load and started one by one, after the conversion for real hosts in the case of 0.1.0.

| check, for each release that has the thing | result |
|---|---|
| Records, versions and deleted records | The same. Every acknowledged job is there once and whole, and no refused one. |
| Tokens and held locks | Tokens rise, and the old holder has been told of its loss. |
| A repeat of every job and command | Each gets its first answer, and writes nothing. |
| Proofs, exhibits, claims, and `verify`, `audit` and `history` of the old archive | The same JSON, apart from the differences below, also with a later cluster file. |
| 243 pieces of evidence from the releases' own `drill lies` | The same JSON, leaving the wording of summaries aside. |
| Cursors of 0.4.0, from exports and from single commits | Each gives just the rest, also through a change of members. |
| A stop, a kill of all nodes and a change of members, each under load | The books and the repeats hold, also when the newcomers are needed for a majority. |
| Restores of the old backup, of a new one into three shards, and from an old backup to a cut beyond the upgrade | The same records and versions as the export of that moment, and the same answers to repeats. |
| Old exports in CSV and JSON Lines | They import whole. |
| The programs and commands in 0.4.0's README and tutorial, but for `go test` | They work unchanged, and print what the pages say. |

These less common states came through too, from 0.4.0 unless another release is named:

- One cluster through all five releases, with a witness that lagged at the last upgrade and one that then lost its disk.
- A checkpoint and a backup that 0.3.0 or 0.4.0 wrote under load.
- A freeze, a seal, and orders that were signed before the upgrade and submitted after it.
- A cluster that had been moved or rehearsed, and one with a new owner's key and a pending change of members.
- Forgotten ids and deletions. Dated jobs are too old, `call-off` denies no payment, and versions go on rising.
- Confined certificates, renewed and narrowed after the upgrade.
- The way back. 0.4.0 does not start on the new data or harm it, and restores its own backup.

### What differs

- **An undated `call-off` gives status 66 more often than the changelog said.** It always does so for an unknown id in a cluster that has run 0.1.0 or 0.2.0. So it does in one that was restored from a backup of 0.3.0 or earlier, or after any id was forgotten, since [a restore keeps no traces](bugs/call-off-denies-a-paid-job.md). 0.4.0 exited with 0. The job is stopped, and the answer is never false, so only the changelog and the manual were corrected.
- **An id that 0.2.0 or 0.3.0 saved with no record gives `ErrTooOld`.** The changelog still promised `ErrIDReused`, and was corrected.
- In files of 0.1.0 and 0.2.0, times and a few counts differ from what those releases printed, and an exhibit may have a bound in place of a time. All of that is as 0.4.0 reads the same files.
- One audit of 0.4.0's log had two requests in doubt, and now counts them as late.
- 0.4.0's wrappers pass 45 of their 49 Python tests and 40 of their 44 TypeScript tests with the new agent. The rest meet three changes that the changelog lists: `too-early`, the end of `lapsed`, and asking about an id without its records.

### On the final code

The whole trial ran again on c924ddaa, after which only tests and documents changed. 22 of its 23 parts passed.
The other, 0.4.0 under load, differed in one way: `history` gave no cut for a record's last write in the old archive, where 0.4.0 gave one. The other shard's archive ended before that write, and 0.4.0 had taken its end for the cut.
That guess was a bug, which "Restore only to a cut of one moment, and doubt every clock that disagrees" ended on purpose. The trial was not changed.

### Backups under faults

Four runs with three or four shards took exports and backups all the time, through 26 faults each: killed and paused nodes and workers, emptied disks, a killed archive and changes of members. One had an upgrade in the middle.
Every export had all jobs that were acknowledged before it began, no half job, and no job that was sent after a missing one had been acknowledged. Its cursor was a cut, and every backup went on through the archive.
Restores of the slowest backups, to cuts from `history`, and to 44 random times passed the same checks. `--until` refused 4 more, for which it had only a range. No clock was wrong in these runs.

# The independent check of 0.6.0

A tester who wrote none of the features did this, with a recorder and a checker that share no code with the product. [The check of 0.5.0](independent-check.md) describes them, and they are now in [test/record](../test/record/README.md).
There were four checks. [The second](#the-second-check) and [the third](#the-third-check) cover the later parts of the release, and [the fourth](#the-fourth-check) its last fixes.
The machine was crowded throughout, and the tester had four cores. So nothing here is a time.

## What it found

In no record was an acknowledged write lost, or a call given a wrong value or a false outcome. Reading found one way for a lying agent to cause the last.

| finding | how | outcome |
|---|---|---|
| A lying agent can get a commit across shards proved that fits no serial order. It ends a leg without writes early, by an empty commit, and another worker overwrites that record. The draft of the manual said that such a commit gets no proof. | Reading, then a test on two real ledgers | [Fixed](bugs/agent-lets-a-read-go-early.md) by a second nonce, in all four languages. |
| An agent that was stopped while cut off failed 52 waiting calls, which should have moved on. Its error was both "unavailable" and "stopping", and the first won. | The record | Fixed. The record fails with that fix taken out, and passes with it. |
| Any `Apply` whose session had expired ran again under locks, also a call-off. Its worker then reported an honest agent as a liar. | The record, then a script | [Fixed.](bugs/lost-call-off-reruns-under-locks.md) The script passes. |
| Behind an agent, a call returned 1.4 s after its deadline during a change of members. | The record | A wait for another call's hand-over now ends at the deadline. That cause was found by reading, and the case did not come again. |
| An overloaded client refused calls that had no deadline. | The record | [Fixed,](bugs/call-without-a-deadline-refused.md) by the tester, and read in the second check. |
| A `TryAcquire` that moves to another agent can be told busy by its own first attempt. | The record, once | Fixed later. The checker no longer excuses it. |
| An `Apply` under locks sends its commit without a deadline, so an outage can carry it past its 54 s. | Reading | Fixed by 5aefb56f. |

## The record

Clients record each call while nodes fail, and the checker holds the record to each promise. It now also knows agents, and whether a client commits early: without that, every run of an `Update` must have certified values.
*Small* is a build with checkpoints after 24 KiB, segments of 1 MiB, and nodes that differ in which express steps they take.

| commit | runs | calls | faults | found |
|---|---|---|---|---|
| 38db3146 | one sync: damage; blackouts | 62,106 | 58 | none |
| b1fd0015 | express steps, 3 s of retention | 33,318 | 30 | none |
| 571e3b44 | a cheating leader and gateway | 16,770 | 18 | none |
| before landing, dc7bfa86 | supplements, small, with damage | 70,061 | 94 | none |
| before landing | agents: their faults; all faults; a cheating leader | 58,738 | 64 | the stopping agent |
| before landing, fd2da0cf | agents that lie at random | 33,463 | 69 | none, in 1,134 reported lies |
| dffe9a71 | agents, small, under the race detector | 5,864 | 25 | none |
| c4f26538 | long values on slow links | 40,721 | 46 | none, with 171 `Apply`s under locks |
| 54347f66 | agents stopped while cut off | 31,033 | 25 | none |
| fd2da0cf | agents, small, three shards | 19,848 | 37 | the call-off; the busy try |
| 0d4132e8 | gentle; respites; a majority killed; changes of members | 97,021 | 27 | waiters that lost their place, as in the call-off |
| c7299d20 | respites; small; blackouts of five witnesses | 55,229 | 68 | the late return |
| 9d2e146b | long values through agents; 300 links; small with a cheat | 73,798 | 72 | the refusals |
| 4d4d9ffa | long values through agents; small with damage | 37,331 | 81 | none |

That is 29 runs, 635,301 calls and 714 faults. The last run of long values had no refusal at all, so only its own test shows that fix.

Five new kinds of lie were planted in a true record, and each was caught. A worker built without the match of entries to their echo broke eight rules in 20 s behind the lying agent.

These alarms were looked at, and then excused in the checker:

- The feed names the agent's key, not the worker's.
- A waiter has no place while its agent hangs, and a `Release` cannot move to another agent.
- An `Apply` that has gone under locks asks again by itself if its client was paused for longer than its lease. **That excuse came too soon:** any `Apply` did so then, which was the bug of the call-off.
- A call with a deadline may be refused early in an overload, and in an outage that follows one.
- A `TryAcquire` that is told busy after its agent has failed is only noted.

One lie of the lying agent, a call with its ids taken out, only got an honest refusal, and was dropped.

## One sync

A test with its own list of acknowledged writes drove the store with writes of all sizes, power cuts, kills and failed syncs, also during starts. After each cut it damaged up to six places:
zeros, ones, flipped bits, sectors from elsewhere, short and missing files, aimed at the last write, its copy and the other slot.

At 38db3146, 2.1 million acknowledged writes, 36,000 cuts and 432,000 damaged disks lost nothing, and no sound disk was called damaged. It catches a start that looks for no blank, and one sync beyond the blanks, each within two seeds.

On real processes with disks that tear sectors, 314 cuts of a disk lost none of 175,733 calls. Three of those four runs used the small build, and aimed cuts and kills at the writes and syncs of checkpoints:
234 starts loaded supplements. Few cuts hit a checkpoint's last steps, and none its record in the log, which the first run with the usual build hit once.
One earlier run counts for nothing, since its load still took an unwritten record's version for 0.

### The question for separate machines

On one machine, a power cut is a file system that imitates one. So nothing here shows that **one `fdatasync` of a real kernel on a real block device** covers a write and its copy,
or that a start then takes what such a cut leaves for a tear and not for damage. Does the one sync lose an acknowledged write, or set a sound disk aside, when one, three or all
witnesses lose power at 120,000 grants a second?

The smallest cluster for that has five witnesses, one machine for both coordinators and one for the load. A build without the sync is the control, and must fail.

**The answer is no,** in one run of 150 s at 308610ca. These were virtual machines with ext4, and 36 cores in all. One witness lost power twice, three twice, and all servers three times.
The drill asked for 120,000 grants a second on a million records, and got 63,349 with the outages counted: 9.5 million grants and 1.3 million commits. The recorder made 93,876 calls beside it.
Neither found a violation, no disk was set aside, and no operator was needed. The longest gap was 11.6 s, of which the power was off for 3, and 1,415 grants were lost in the outages.
In the control, one cut set all five disks aside, and the cluster served nothing.

## Express steps

Every log that the ledger's own tests make was replayed with all express steps, with none and with a mix, with batches undone and done again, and through snapshots.
At b1fd0015 that gave the same roots for 899 logs of 186,000 batches. 169 more were left out, since they are too large, too short or do not begin from an empty ledger.
The ledger of 0.5.0 made 1,142 logs in the same way, under rules 1 to 4 and with undos, and all replay alike, at b1fd0015 and at c4f26538.

## Seeds, fuzzers and earlier bugs

266 fresh seeds of the simulator passed, in eleven families and on four commits. Six fuzzers of the ledger, the store and the stream ran for 12 s each, and found nothing. The loader's made only 75 tries.

Of 57 reproductions of earlier bugs, about disks, agents, wrappers and `Apply`, 55 passed. One could not build its old release. One, of 2,000 workers behind an outage of 2 s, **twice found no service 6 s after the outage.**
Both times the machine's load was over 300. It then passed 90 rounds, 18 of them beside eight busy loops on one core, and failed only when five clusters shared four cores, in three clusters at the same moment. So we take it for starvation, without proof.

## What the first check could not see

- Those machines never tear a block of 4 KiB, and no disk here ignored a flush.
- The lying agent wrote nothing of its own, and released no lock early. The manual allows it both.
- The Python, TypeScript and Java checks were read against Go's, and not put under faults.
- Confined keys, revocation through an agent, and overload at its real size were not run.
- Most reproductions of earlier bugs were not run, and no upgrade of a running cluster.

## The second check

Another tester, who also wrote no feature, did this on four cores of a crowded machine.

### What it found

| finding | how | outcome |
|---|---|---|
| Honest nodes that took different express steps could disagree on dropping a session, and then refuse each other's batches. | A fresh seed of the simulator, one of about 1,500 | [Fixed,](bugs/last-frame-uncharged.md) by the tester. |
| After any peek at a value of over 64 bytes, `backup` failed and said that the coordinator had broken the rules. Each of the two changes was right without the other. | The record, which at first only noted it | Fixed by 0b4be80a. The record now fails for such blame, and passes. |
| Workers stayed with an agent whose own key had expired or been revoked. All their calls failed for good, in words that blamed their own profiles. | A script | Fixed by 95dfc3b5. The script passes, also for a renewal. |
| The manual said that an exhibit's CERTIFIED is when a majority had signed. Its lower end holds only for the witnesses that are heard. | Reading | The manual now says so. |
| A lying agent can hide that a job which is called off may have run. The table of what needs an honest agent lacked that. | Reading | The table now has it. |
| With one witness down, an export of a past moment left out writes that were acknowledged 19 ms before it. Their dates are ranges of 100 ms, which the guide did not say. | The record | The guide now says so. |
| An old worker behind an agent got `ErrUnavailable` when the rules rose, where the manual says `ErrDenied`. | The record | Changed in 8eb2dd1e. No later run met the case. |
| The guide called a statement's ids proved, but its maker can leave one out. | Reading | The guide and `verify` now say so. |
| If a payer died between its two shards, a statement failed for half a minute after the transfer was finished, and named the wrong cause. | A script | Fixed, by its author's word. |
| `batch` said to run the same file again after errors that would come again, and gave a parser's words for JSON that is not one object a line. | A script | Reworded by 5a3a20b7. |

### The runs

In 31 runs, with 1.23 million calls and 1,027 faults, no acknowledged write was lost and no call got a wrong value or a false outcome. Python, TypeScript and Java made 46,000 of the calls, and agents told 4,895 lies.
Some runs had checkpoints after 24 KiB, so that starts loaded supplements. The last three had three shards and backups (f4393377), power cuts (1a9346ca), and lying agents with all four languages (1a9346ca).

Of 103 lies planted in one true record, the checker caught 102, and the other fitted no call of that record. Six fuzzers of the ledger and the wire ran for 7 s each, and found nothing.

### The recorder joins the project

The first check's additions to the recorder were lost, since it was kept outside the project. So it is now a module of the project, which CI lints.
CI does not run it: no two runs are alike, and its rules about time can fail on a crowded machine.

It gained these:

- **Agents,** with all faults of processes and links, and clients with and without early commits.
- **A lying agent** that knows only the stream's framing. It changes nonces and names, sends releases for commits, and gives old, cut and altered proofs, also under false errors.
  A Go worker that was built to take any echo for a `Get` of one record broke seven rules in 12 s behind it.
- **Python, TypeScript and Java.** A load for each language could not have delivered the same jobs as the Go clients, and would have had a weaker checker. So a small program in each language makes the calls that the Go recorder dictates.
  One id is then delivered from all four, and every rule about values, order and ids applies to them.
- **Exports of past moments,** from an archive that is killed during the run. Each must have every write that was acknowledged 100 ms before its moment, and none that was sent after it.
- **Statements and jobs,** from a book whose keeper is killed. A statement is held to the feed's rules, and must end with the value of an export at its end. Each answer's file must verify.
- **The served book.** Readers ask for statements up to the present all through the run, and each must have all that was acknowledged before it, or fail.
- **`Peek`,** in all four languages, also straight after a commit. **`Batch`,** in Go: each job writes its place into the batch's own record, which shows their order. **`Watch`:** its last value must be the present one.
- **Backups** during the faults. Three of each run are restored, and must have all that was acknowledged before they began, and no half commit.
- **Netting jobs** of 300 to 16,300 records.
- **Upgrades.** Each start picks this release or the next at random. The rules are then raised while some nodes and clients are still old.

These alarms were looked at, and then excused:

- A waiter behind an agent loses its place when it moves. Places are still checked in runs whose faults spare the agents.
- A try that has moved is `unavailable` at once, as the manual now says.
- A few netting jobs that wait fill their stream's share of an agent, and its other calls are then refused.
- A line of a statement that is marked as partial may lack its id.
- A node that has been removed stops when the rules rise beyond its program.
- A lying agent can fail a read with a code that matches no error of the client.

### Keys behind an agent

A raw stream, which skips the clients' own checks, tried a confined key against another bank's records, ids, lists and feed, with commits outside its grant and another stream's grant. All were refused, and the feed hid the other bank's id.
Narrowing, widening, expiry, renewal and revocation then did what the manual says, for that stream and for Go and Python. A revoked key's queued `Apply` did not run, nor did a call that it sent along with its `Hello`.

### Other new capabilities

- **Claims** over four periods of an archive from a run with all faults are byte for byte those that the program made before it could add hours up. No hour was counted by a keeper, since that takes over an hour.
- **The book** gave the same 14 statements as a replay. With most of the log lost in gaps, statements named the gaps and failed, and each of eight jobs that lacked a shard's writes was marked as partial.
- **The faster steps of the replay.** Clusters of the programs from before and after them each logged 36,000 batches of nine workloads, and each program verified the other's archive.
- **`batch`** was killed or interrupted 25 times in a file of 6,000 payments that each spend the one before. All were then done, once.
- **A signing command** was made to fail, and to kill its caller, at each signature of `enrol`, `members change`, `revoke`, `freeze`, `restore` and `init`. None crashed or left a false file.
  After a late failure, `members change` needs `--instead`, and the last two need another `--out`.

### Changes that only their author had read

| change | verdict |
|---|---|
| 5aefb56f, a commit's deadline | Right. No test showed that a pin ignores it. `TestAPinIsCommittedAfterItsDeadline` does, and fails without that exception. |
| 4d4d9ffa, calls without a deadline | Right. |
| The agent's test of unread answers, with 56 MiB in place of 100 | As strict: the refusal must now come within fewer bytes, and the bound on memory is the same. Its longer wait stands for no promise. |
| The test of a call-off's status 71 | Stricter. The old case ignored that status. |

### Two tests that had failed once

Each had failed on a build in between, with no cause found. Other seeds show no weakness behind either.

- `TestBusyClientsThatAllHoldLocksOutlastAnOverloadedGateway`, with 64 workers: 16 other seeds lost no lock in 112,000 jobs.
- `TestLateOffersGainACheatNothing`: in eight sets of seeds for each of its six cases, no read passed the bound. The cheat's mean gain was 0.98 to 1.07 times the control's, and the test allows 1.10.
  So a change that shuffles the seeds can fail the case of 10 ms by chance, though seldom. With a tolerance of 1 ms the cheat gains 3% on average, which is 12 µs.

### What the second check could not see

- The book's thinning after two days, and a claim from hours that a keeper has counted.
- `Batch` and `Watch` in other languages than Go, and an upgrade with those.
- A disk that ignores a flush, and the brief's load: the record makes about 1,000 calls a second.
- Credits across shards, which are only modelled.
- The reproductions of earlier bugs, and the other 21 fuzzers, which were not run.

## The third check

A third tester, who wrote no feature, did this on five to eight cores of a crowded machine.

### What it found

In no record was an acknowledged write lost, or a call given a wrong value or a false outcome.

| finding | how | outcome |
|---|---|---|
| `verify` refused an honest archive with a book. | The record, with a file of log every second | [Fixed,](bugs/honest-book-does-not-verify.md) by the tester. |
| An unsigned backup that was edited to give a record a version of 2^62 or more was restored with another version. No cluster writes one. | `FuzzKept`, in its first second | Such a file is refused. |
| CI ran none of the simulator's seeds with posts, beyond the few in their own test. | Reading | It runs four a core. |
| Twelve reproductions of cheating leaders no longer compiled. | Running them | [They compile again.](reproductions.md#before-060) |

### Fee accounts

A [post](credits-across-shards.md) needs no new call, so the record's `Apply`s now name one of two fee accounts three times in ten. To see whether that reaches the new code, we broke the product in two ways that only a post can show.

| the planted bug | the record |
|---|---|
| The home is not told that a condition has failed in another shard. | Broke five rules in 5 s. |
| A peek does not ask a home that is in a higher shard. | **Missed it in three runs.** A peek must come in the one round between the decision and the pin's write, and just after someone has seen the fee. The load now peeks at a fee account and then at once at a busy account, and the next run caught it. |

The checker also takes from the feed which versions belong to one commit, so it can order the writes of a client that died. That alone did not catch the peek.
Of 104 lies planted in a true record it caught 97, among them a fee that is seen without its payment. The other 7 fitted no call of that record, which had no archive and no other language.

### The runs

| commit | run | calls | faults | found |
|---|---|---|---|---|
| ef713b7b | three shards, agents, an archive, all faults | 13,089 | 38 | none |
| before landing | fee accounts, with faults that no call may notice | 17,878 | 6 | none |
| c1ae90e7 | lying agents, four languages, long values | 20,034 | 28 | none |
| 7a76f6b8 | checkpoints after 48 KiB, states thinned after 4 s, backups, freezes, a keeper that is killed | 36,446 | 49 | the book's dates |
| cd524a80 | a cheating leader, and witnesses that are stopped and resume their epoch | 29,008 | 26 | none |
| 5289c4d2 | three shards, agents, an archive, long values, all faults | 25,199 | 35 | none |

**Power cuts** ran on 86cf1420, on seven virtual machines. One witness lost power twice, three once, all five once, and all servers once.
The drill asked for 120,000 grants a second on 3 million records, and got 62,382 with the outages counted: 8.1 million grants and 1.1 million commits. The recorder made 177,060 calls beside it.
Neither found a violation, no disk was set aside, and no operator was needed. The longest gap was 9.0 s, and 1,640 grants were lost in the outages. The control without a sync was not repeated.

**Hourly counts.** A keeper that was built with hours of two minutes, and killed every minute or two, counted a cluster with a gateway and an agent whose coordinators were paused now and then.
Its claim for 16 minutes had the same figures as a whole replay of another archive: 23,344 calls, 462 of them late. That was before a waiting call was handed from hour to hour.

**Fuzzers and seeds.** All 27 fuzzers ran for 12 s each on 753e6e14, the slowest making only 452 tries. 256 fresh seeds in 16 families passed on 457e1e2f, and 85 more on 7e5e49dd.

**The assembly that checks signatures** agreed with Go's `crypto/ed25519` on 188,000 signatures, in groups of 1 to 19 and with both sizes of table. Two thirds were false: a flipped bit, a half of zeros, another key, or a neighbour's signature.

**Read, with nothing found:** the index of spent ids, the hooks of supplements, the book's server and its permits, a stopped witness's note of its last echo, the assembly that checks signatures, the reuse of parts' memory, and posts beside a freeze or a full shard.

### What the third check could not see

- A real hour's counts, and thinning after two real days. Both ran only with shorter times.
- Confined members of the book, which were read and not run again.
- Posts in a full shard, and the record under the race detector or across an upgrade.

## The fourth check

A fourth tester, who wrote no feature, did this on three to eleven cores of a crowded machine. Its last runs were on 30c19139. Only the fix to `Batch` below changed the product after that, and its author then ran the record once more, with agents, on 3793352a. Every rule held.

### What it found

In no record was an acknowledged write lost, or a call given a wrong value or a false outcome.

| finding | how | outcome |
|---|---|---|
| While no agent can be reached, a Go `Batch` without a deadline waits 30 s for each job in turn, up to 256, before it gives up. One waited 146 s, until the agent returned. `runLine` sends the next job although the first has failed. | The record, in a run whose driver left all witnesses down by mistake | Fixed: no job follows one that is known to have failed. `TestOnlyAnEndingLetsABatchGoOn` fails without that. |
| A new client's post has no place in lower shards until its home answers. | The record, under all faults | The manual now says so. That cause is by reading. |
| Seed 2000820001 said that a failed transfer was saved. | A fresh seed | The simulator was wrong. The job had posted, was cut off, and was rightly told that it was saved, but its later loss overwrote the simulator's note of the post. Fixed by b8f4f353. |

### The runs

| commit | run | calls | faults |
|---|---|---|---|
| 7340b564 | an upgrade, agents, netting jobs, a book with a confined member | 15,243 | 5 |
| 6bb73218 | shards that fill and empty; 106 credits to a fee account were refused as full | 16,682 | 6 |
| 97712c11 | the same with three shards and long holds, with hidden faults and with all | 23,113 | 33 |
| 7626f5f1 | everything under the race detector, which reported nothing | 8,000 | 35 |
| 7e06b68f | agents, four languages, a book | 16,531 | 23 |
| 5c2bbd97 | an upgrade, netting jobs, a book | 5,483 | 16 |
| 0741d94a | 590 lies of agents, four languages | 11,256 | 27 |
| **30c19139** | direct and through a gateway, three shards, a book, all faults | 12,632 | 31 |
| **30c19139** | agents, four languages, three shards, all faults | 9,898 | 21 |

Every rule held in those, once the rule about places below had its present form. Three other runs count for nothing:

- One had witnesses of 76 MiB, whose allowance ran out. Requests then wait before they join a queue, as the manual says, and the checker took that for lost places.
- One under the race detector was stopped by our own time limit.
- One had power cuts during a change of members, for which the driver has no disk image. It showed the `Batch` above.

**Places across shards.** The checker had left out `Apply`s across shards. It now judges them in their lowest shard. On 7340b564, whose posts gave way, 18 of 286 lost their place, and on 97712c11 none of 593 did.
The run under the race detector then had two alarms: the post above, and a client that was cut off for longer than its lease. So this is judged only under faults that no call may notice.

**A confined member** now asks the served book all through a run, and its answers and proofs are searched for others' names, ids and values. A server that was built to hide no id broke two rules in 8 s.

**Planted lies.** There are 113, now also about watches, large jobs, upgrades and the member. The checker caught 108 in one of two records, and missed none. The other five fitted no call of either.

**The index of ids** took 2.36 million jobs on real processes, and 1.85 million more after its pages had changed. A fifth had no date, the retention was 3 s, and the whole cluster was killed twice in each run.
No new id was taken for a spent one, none of 3.1 million repeats ran again, and the sums were exact.

**Fuzzers and seeds.** All 27 fuzzers ran for 5 s each on 25753ce9, one making only 6 tries, and the property tests ran with fresh seeds. In 13 families, 130 fresh seeds passed on 024873c6, and 795 of 796 on 5e2d0e30.

**Read, with nothing found:** the joint MAC of a first frame, grants that wait for a respite, posts to the highest shard, a refusal's proof without a moment, the pages of ids, memory that is brought in ahead,
the dates of statements, an agent's door and renewals, late commits that are passed, readers that start together, and the TypeScript lock rules. [The changed tests](changed-tests-0.6.0.md) were read too.

### What the fourth check could not see

- Real power cuts and the brief's load. The cuts last ran on 86cf1420, and a record makes a few hundred calls a second.
- Overload, and crowds of clients. Those changes were only read, and run through [the reproductions](reproductions.md#on-the-last-code-of-060).
- `Batch` and `Watch` in other languages than Go, and an upgrade with those.
- Places in any shard but a call's lowest.

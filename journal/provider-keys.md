# A provider with client keys

Format 1 gave wrong answers to a coordinator that had a reader's key. Format 2 (`8d2236a`) was meant to end that. This is a second
attempt on it, by a model that had written none of it: by reading, by cheats in the simulator and on local clusters, and by random runs.
It found no conflicting grant, stale read, lost write or half transfer. It found a way to pay a job twice, and seven lesser faults.

## Found

Each has a test. All but the third were seen to fail first.

| fault | measured | cure | commit |
|---|---|---|---|
| A call first looked at its `Once` id after 10 s. With shorter deadlines, and its lower shard down or held by a reader, a job was retried in vain until the id had lapsed. | A redelivery timed out after 9 s. | Look at once if the id is in a later shard. | `106ed18` |
| An idle session kept its acknowledged parts behind a resliced array, and the ring of its busiest moment. A key may have 250,000 sessions. | 1 and 2 MiB a session, after 100,000 and 20,000 operations | Copy the rest once it is the smaller half. Rebuild a ring that is 1/32 full. | `7e9d8d8` |
| Whole ids tripled a notice, so 15 witnesses' largest, with the grants that they free, did not fit a body. | 11.8 MB of notices, by arithmetic | The limit follows from the body's. | `16af4c8` |
| A reader could renew any `Once` id's retention by locking it. | | Only workers lock ids. | `7e9d8d8` |
| 100 copies of a short id hid the true session from `evict`. | | List four for each key. | `c758eda` |
| Each `Forget` and `Cite` left a closure in the undo. | 804 MiB kept for 100 MiB of frames | Neither needs one. | `0aa7ed2` |
| Unsettled batches were bounded only by count: 1,024 of 12 MiB. | | See below. | `0e14264` |
| A leader left 1,024 batches unsettled and died. Witnesses held its successor's opening for an offered write, which it could not stamp until that opening was certified. | no service | That opening is not held. The test came first, so the fault was never on main. | `1ccfb4c` |

A stress run of a 20 s outage had passed over the first, only because ids are now kept a minute longer than the retention.

## The bound on unsettled bytes

Only the last option was built.

| option | why not |
|---|---|
| Charge frames to their key, and drop its sessions | A leader that logs no certificate could then have a busy honest key dropped. Bodies would still fill the disk. |
| Refuse any load past a limit | A successor must stamp offers before its opening is certified. It would be accused, or held for good. |
| Make the limit a rule of the ledger | A loaded ledger does not know the sizes, so checkpoints would have to change. |
| **Past 64 MiB, a batch has room only for offers** | Chosen. A successor that cannot know the total keeps its batches light until its first certificate. The bound is about 1 GiB. |

## Held

| tried | why it fails |
|---|---|
| A derived grant's ticket moved by 2^32, which keeps its hash | `Follows` wants it between the oldest and the next. |
| A leaf taken for a node, a part or a first entry | Their first bytes or lengths differ. |
| Releases acknowledged by stamps, against expiries, refusals and orphans | An answer in the part comes first, and no part can be skipped. |
| Another key's frame in a session, in the same batch or the next | Both paths check the signer. Each has a mutant. |
| Pins to a foreign home, commits naming a foreign pin, old outcomes | They need the home's key, or the pin's own home. |
| A first frame stamped after its session had restarted | It can hold no commit. A stray pin aborts its home, which is safe. |
| Hoarded certificates, and a slow witness's clock in each | No certificate of a batch predates it, and a jump counts one second. |
| Lapsing against undo and snapshots; frames replayed into a restored cluster | Records are freed by the settled state, and a restore has a new id. |

The first three and the last three rows were only read, except for the hoarding.

| random runs | passed |
|---|---|
| before the cheats had keys | 4768 |
| with keys | 7784 |
| with keys, at `800d96b`, after witnesses began to hold batches | 7274 |
| the same, with the `random` cheat in every run | 3876 |

Every run that failed was a fault of the cheats or of the simulator's books, which took a repeated or borrowed message for its sender's own.

## Tests that had gone slack

- The test of a forgotten session's frames passed with the floor removed, since its cheat's entries were false either way. It now sends the frame itself first.
- The two-faced worker lost track of its chain after 3 frames. It now gets 153 into the log, and the test counts them.
- The simulator dated an epoch by any batch that was not a false opening. It now takes only a true one, and fails a countersignature in an epoch without one.

## Left

- A worker's map of remembered commits never shrinks, and a revoked key can still start its 250,000 sessions.
- `hoard-certificates` in the drill is too short to lapse an id. Only the simulator's test, of 110 s, can fail that way.
- `TestFailoverKeepsHoldersAndWaiters` failed once on `5eb5092`, with both restarted coordinators gone and nothing in their logs. The guess that a stale status
  had one killed is wrong: the test reads none. Both died just after the third epoch began, where the test only pauses them, and a node logs nothing only
  if a signal ends it. Its sender is unknown, and 25 more runs under load passed. A failure now prints how each process ended.
  It later passed 450 runs of 450 on a machine with a load average of 60 to 240, 240 of them with four clusters on two cores.

## Again, after jobs of one round

`Get`, `Apply`, deletion, the table of spent ids, the full shard and the crowd got the same treatment, by a model that had written none of them.
All was found by reading, and then shown by a test or a throwaway program. No stale `Get`, half transfer, false result or divergence turned up.

| fault | measured | cure | commit |
|---|---|---|---|
| A worker's key could overwrite a spent id's memo while a repeat waited behind it. The repeat of a paid job then heard that it had been refused. | the waiter was granted the false memo | An id is written once, and never deleted. | `a81877f` |
| Deleting an id and writing it again kept it again, which was no growth to a full shard. | 100 copies from one frame | the same | `a81877f` |
| 64 KiB of zeros were a number. A part has a value once, so no limit saw the refused `Add`s that each parsed it. | one frame of 2 MB took 12.8 s to replay, and now 0.08 | A number has at most 64 bytes. | `a81877f` |
| A reader's key makes a crowd with 64 empty frames. Clients then kept a forked receipt until they were overdue. | 2 s, which is all of P4's time | They show it after 1.5 s, and relay no sooner than before. | `a7a53f7` |
| Ignored notices of a full shard were timed by certificates, which the leader logs. | no record for 17 s, and now under 4 | Batches count, once a later one's certificate shows that the leader hears. Expiries keep the old clock, since a full pipeline may put them off. | `5d97204` |

Two more were mended by others in the same minutes: each attempt of a call watched its id afresh (`828bcfc`), and a random run's "failed transfer saved"
was the liar's double running a copy of an `Apply` with its worker's key (`8a533e6`).

**Left,** and now in the manual:

- An unspent id no longer shows that a job has failed, since an `Apply` needs no earlier grant and the leader may still have it. Committing the id calls it off.
- In a crowd, renewals are 2 s apart. With a lease of 5 s, a holder whose frames each took 2.6 s lost its lock, where it otherwise bears 3.4. Closer renewals are what
  [collapsed](many-clients.md) thousands of clients, so the promise changed and not the code.
- Pins that a worker's key opens before a shard is full may each write 1 MiB afterwards. This was only read.
- A leader that logs a certificate every 3 s ages ids by 1 s, so they take three times the room. This is arithmetic.

**A wrong guess.** On a bare ledger, one certificate in 1,000 batches kept an id for an hour in place of 70 s, and `a7a53f7` put that factor into the manual.
Witnesses replace such a leader after 3 s, which a test without witnesses could not show.

| tried | why it fails |
|---|---|
| Colliding with another's id | Its digest has 96 bits, and the index is keyed. The short digests only tell jobs apart under one id. A worker can spend any unspent id, as it can write any record. |
| A kept `Apply`, also one that is resent as late, or cites batch 0 | It takes no batch from more than 5 s after its call, and its window runs on the same age as the id. |
| A `Get` across shards whose hold has expired and been renewed | The lease is judged before a delivery can renew it. |
| Filling a shard with a reader's key | Names without a write are not counted, after an undo or a load either. |
| Names and values that move under a listing, a proof or a snapshot | Each copies them, or follows the move. |
| Deferred jobs against undo, checkpoints and refills | No random test was large enough to defer one. With a batch cut to one job, 60 hostile logs and 873 random runs passed. |

All but the last row were only read. With the mends, 1,573 further random runs passed. The quicker replacement of a leader was only read: it can ask for an epoch, and signs nothing.

**Two tests that had been changed** got a second reading. The fork (`98cff9d`) is as strict: the same charge is due within 2 s of the same moment.
The paused leader's audit (`c83f5ab`) keeps its upper bound. Its lower one now leaves out the test's own pauses of over 10 ms, so it is the same on a quiet machine and
looser on a starved one, where it still cannot be zero. In two runs the audit counted 924 of 930 and 944 of 949.

## A third time: what is made of the log afterwards

Another model that had written none of it read the client, the ledger, the witness's round, checkpoints, backups and the upgrade.
**On a running cluster it found nothing against P1, P2 or P6.** It found four ways to put half a transfer into a *restored* cluster, which breaks P6 there,
and three faults in the lease clock, which could break P1 after a suspend. Earlier attempts had taken a witness's signature on a backup as enough. But a
reader's key can have any content vouched for, and its holder chooses which vouchers to keep.

Each test was seen to fail first. The backups' tests use true ledgers, and vouchers that are written out as a witness would give them. No liar process made one.

| fault | it takes | result | cure | commit |
|---|---|---|---|---|
| A backup passed unless some voucher said that a shard's end was old. One that fetched the next batch from a peer, or no longer keeps it, says nothing. | a reader's key, and ten minutes for a cite to be forgotten | `before` and `after`, called whole | A majority must say that the end is current. | `4d9e484` |
| With one shard's vouchers cut down to a salvage, the others' age was not looked at. | the same | a salvage with no doubt | It is doubted. | `4d9e484` |
| One witness's word was enough that a shard's end is in the log. It may be a home's commit that a new epoch dropped, after which the worker released its pin. | a reader's key, and one witness cut off | `after` and `before`, called whole | the same majority | `4d9e484` |
| `restore --until` bounded true cites by the first batch with a late certificate. A leader gets one for an old batch by repeating it, and nothing checked that certificate. | a leader, and an archive without the witnesses' times | `after` and `before` | The bound is the batch that logs such a certificate, and that is checked. | `4d9e484` |
| Cites were kept for ten minutes of uptime, which [runs fast](retention-clock.md) for a leader that logs two certificates in turn. | a leader, and one witness's clock ten minutes slow | forgotten after 12,100 batches and no time | They go by the log's age. | `0a83f9a` |

The first two are one way. Weaker cures were dropped on paper. One voucher that saw the next batch lately is no proof, since a paused witness gives it.
Comparing the shards' log times would fail honest backups whenever clocks differ. On three overloaded shards, four backups took 4 to 6 s and were whole,
two of them with two of five witnesses stopped.

**Left.** A salvage from a witness that was cut off before a failover can have a dropped commit, and so half a transfer, without a doubt.
A cite had only an index, so no rule could tell that commit from one whose pin was written. It [now has the batch's digest](cite-digests.md).

### The lease clock

clock_gettime(2) gives what the design needs: the raw clock is not steered, it and the monotonic one leave out a suspend, and the boot clock is the monotonic one plus that.
With the readings behind a seam, slews of 8.3% either way changed no elapsed time by a nanosecond. The code also assumed more than the manual gives (`af90db7`):

| case | a suspend of 7 s counted as | cure |
|---|---|---|
| time_namespaces(7) lets the boot clock be behind the monotonic one, and their difference was cut off at zero | 0 s | It may be negative. |
| The process is paused for 1 s between two readings as it starts | 6 s | The least of eight tries. |
| A thread is paused for 1 s between two readings just after the suspend | 6 s, in that call | The raw clock is read last. |

A first cure counted suspends from the process's start. That was wrong: `run` tells its guard a time, so processes must agree. The test now starts a second clock.
The kernel is a model of the manual. No machine was slewed or suspended, and macOS was not checked.

### Keeping a write in its client

P8 counts from the offer, so a leader gains if a write is not sent. In the simulator it only delayed its deliveries to one client, by 250 ms, which is too little
to be overdue. That client made 5,000 reads a second, with deadlines of 1 s, and three bursts of 20 writes. Another read each record 10 ms after its write was called.

| client, at `5e5075e` | longest wait of a write, ms | of 60, passed by that read | a lone write's wait, ms |
|---|---|---|---|
| no delay by the leader | 0.04 | 0 | 0.04 |
| as it was | 373 | 52 | 36 |
| without the limit of eight writes while it sheds | 36 | 20 | 36 |
| without the pacer's term for queues | 253 | 44 | 13 |
| without all of `128cfd7` | 33 | 20 | 51 |

So `128cfd7` broke the rule that unanswered reads never keep a write in its client, though not the letter of P8. The pacer did so before it, by less:
it spaces frames by the round, which the leader chooses. These runs changed nothing in the client; [overload.md](overload.md) has its pacing.

### Held

| tried | why it fails | how |
|---|---|---|
| A `Get` across shards whose hold expires unheard, with a transfer before its last shard | It ends with `ErrLost`. With the checks removed it shows half. | a test, kept |
| Random holding and repeating on three shards, with readers of all records | 400 seeds passed. With those checks removed it showed no half transfer in 60, so it is weak and was not kept. | run |
| The simulator's cheats on new seeds, for 70 s on eight cores | | run |
| Bytes in a value that pass for a checkpoint's chunk, signed at a chosen offset | A store reads only where a chunk starts, and offsets chain from zero. | read |
| Ageing an id by repeated or dripped certificates | Age follows the highest time, and a late time only dates an id later. | read |
| A pin refused as full after its home has decided | The warning is in the pin's own part and in checkpoints, and both sides run one function. | read |
| A share of a live snapshot taken for a checkpoint | They never run together. | read |
| A reader's `Apply` with shared claims, or a `Put` on a `Once` id | Neither decodes. | read |
| A dropped batch as the upgrade's highest tip | Its rival has a higher epoch. | read |

## A fourth time: the passes and the new pacing

A model that had written none of it read the three passes (`321cd6b`), the look-up of ids ahead (`7e67b99`), the quick readers (`088a1ab`, `3ec7585`),
the leader's checkpoints and its pacing. **It found nothing against P1, P2 or P6, and no result that depends on lanes.** It found two ways for a reader's key
to fill every node's memory, and a pace that hurt an honest leader. Each test was seen to fail first.

| fault | measured | cure | commit |
|---|---|---|---|
| The ledger reuses its lists of claims, writes and places to fetch. What lay past a list's end still pointed into an old frame, and kept it. A key that sends ever shorter lists keeps a batch for each length, charged to nobody. A `Get` has 4,096 lengths. | 202 MiB after 200 frames of 1 MiB | A lane forgets its operations with each batch. That costs about 1% of a large batch's replay and 2 to 3% of a small one's, on a busy machine. | `30948a2` |
| `088a1ab` kept a ring that the last batch had needed, which undid `7e9d8d8` for a session whose last frame releases. The test had always sent one frame more. An undo left the ring too. | 2 MiB a session | Shrink it when the session's last part settles, and at an undo. | `30948a2` |
| With a full pipeline, the leader waited half a round for its next batch, however long a round was. | the table below | It waits at most 50 ms for that reason. | `4d3daaf` |

| in the simulator | longest wait of an offer, ms: without the rule | at `09a257b` | now |
|---|---|---|---|
| countersignatures take 900 ms | 223 | 439 | 223 |
| they take 1.5 s | 373 | the leader lost its epoch | 373 |
| the witnesses' disks take up to 1.5 s | 513 | 1,132 | 602 |

None of those runs left a delay record. What remains is the pacer's older wait, a quarter of the time that a round spends in queues. It would pass a second in rounds of over 4 s.

### Held

| tried | why it fails | how |
|---|---|---|
| Wide batches in one to four lanes, with undos, a snapshot under way, long values, deletes, pins, ids, a full shard, low limits and the index of names | Lanes share only what they read, and the snapshot's lock. | a test, kept; 60 seeds under the race detector. It caught four mutants of four. |
| Passing a key's limits in the second pass | At most 16,384 tickets in one batch, or by arithmetic about 70 MiB of short values. One more name, and there is no second pass, in any number of lanes. | a test, kept |
| A commit after a revocation | It can pass one in the same batch, before the operator hears. In the next, every pass refuses. | a test, kept |
| A pin's write or a `Decide` ahead of its `Cite` | All three are in the last pass. | read |
| A `Release` that passes its own `Decide` | The home then does not commit, and its pins abort. A correct client never sends both. | read |
| A stale memo in a reused plan, which would differ by lane | It is read whenever a change spends, since ids sort first. | read |
| An id that is spent between the look-up ahead and its job | The search goes on from where it stopped. | read |
| `forbidding`, the audit, `history` and the liar's book | They go by record, by request or by an entry's hash, and never by the order of a batch's steps. | read; three cheats on real processes were caught |
| Random runs on new seeds | | 1,072 passed |
| The fault drill, once with the race detector and once asking for 150,000 grants a second | | no violation in 624,000 grants, and no race |

### The tests that had changed

- A loss beside a gap of over 2.5 s had become a missed time, even where the gap's target is 3.5 s. A gap now explains a loss only if it also misses its target (`ae960f3`).
  **That is still less strict than at `5e5075e`,** on purpose: a stalled machine does cost locks. `TestGaps` allows no loss, in simulated time.
- Workers' reports in `overload` had become a missed time. They fail it again unless there was a failover, which is the only honest cause.
- `slowBank` never checked that its cite was forgotten, and now does.
- The leader's part of the congestion tests, and the cutting of batches anew, went with their mechanisms. The stampede's holders hold for longer than before, and now count.
  The outbox and window tests follow new rules, and are as exact.

## A fifth time: reservations, digests and slow answers

Another model that had written none of it read `40f7f1d` to `abf1e42`, the look-up of ids ahead, the quick reader of transfers, the later overdue frame (`8698453`) and
the loading witness (`1326ba8`, `236bbe1`). **It found nothing against P1, P2 or P6.** It found two faults of service. The first and the last row were seen to fail first.

| fault | measured in the simulator | cure | commit |
|---|---|---|---|
| A transfer that lost a pin while it waited for a `Reserve` kept its home's locks, though it could never commit. | Still held after 3 s, with a lease of 1 s | It releases them at once. | `d0ef554` |
| If its caller gave up then, it kept all its locks and went on asking, and `Commit` said `ErrUnknownOutcome`. | | It is withdrawn, and the error says that nothing was written. | `d0ef554` |
| A leader gave three answers, each just too soon to be overdue, and then fell silent towards its clients. A client needs two answers by witnesses to say that it has no link, and waited 1.2 s for each. | replaced after 3.4 s, where 2 s were promised; now 2.5 s | Slow answers count only until a witness has answered in the leader's place. | `32958ba` |

**Left.** The 2.5 s are still over the old promise, so the promise changed. Ending the longer wait at 600 ms would keep it, by arithmetic, but would give up half of
what `8698453` gained, and the stampede was not measured again. A transfer without a deadline still waits, with its locks, while its key's orphans hold all 64 MiB.

### Held

| tried | why it fails | how |
|---|---|---|
| One job three times in a batch, with up to 6,000 ids, behind locks on its id, in one to four lanes and after undos | A search goes on among the batch's own ids. | a test, kept |
| A reused operation that `Next` reads otherwise than `Code` | | 3 million random and damaged ones agreed, of which 1.8 million parsed |
| Slow answers, and then none, to a holder with a lease of 3 or 5 s | The wait is at most a quarter of the lease. By arithmetic a lease under 2.2 s can be starved, where it was 1.9 s, and a crowd does that up to 3.3 s. | a test, kept |
| Slow answers against evidence | Writes are relayed at once, and a receipt is shown after 1.2 s at most. | read |
| A reservation against undo, checkpoints, another session or another key | It is part of its session's state, and each way for a pin to end frees it. | read; 50 hostile logs |
| A barred worker's release with a reused operation's writes | It is denied before they are looked at. | read |
| A pin that ends without citing its home | Its home was then never asked to commit. | read |
| A revoked key at a witness that has yet to load its revocation | It is served only what has been replayed, which is from before then. | read |
| Random runs across shards on new seeds | | 100 passed |

### The tests that had changed

- The standby's test (`a1b3cdd`) is as strict. It fails if the standby always copies the state, and if it never does.
- `overload` (`6a21a3f`) has a higher capacity to meet, and its "normal within 2 s" is easier on purpose. But no hurried job shared a queue with a patient or a doomed one any more,
  so the rules went unchecked there. One job in 100 is now followed by such a one, which is checked and not counted (`6bd1a1b`). One run on four cores had no violation in 711,000 grants.

# Bounding one key, and values that grow under a waiter

The third review found both by reading. Each was then reproduced in the simulator, once that refused messages over 64 MiB as a real link does.

| fault | before | after |
|---|---|---|
| A reader waits for 1,280 empty records, which reach 64 KiB each and are freed together. | An 84 MB delivery that nobody could send. No grant in a minute, and the client reported its honest leader. | It is granted all in a new session. |
| A worker reads 16 MiB and dies, 14 times in 7 s. | 225 MiB on every node, with no end. | At most 128 MiB once they are silent, and each restart is granted within 50 ms. |

## Decision

One mechanism serves both: the ledger **drops** a session. It frees the parts and refuses the frames, which clients already
survive, since a forgotten session looks the same. Tickets leave only by expiry, so no argument about leases changed. A value is in no
leaf, so a dropped session's part stops taking values and the root stays the same.

Each key has an account of bytes, tickets and sessions. It is brought up to date for each frame and each part. The only work
for a grant is for one that waited and has a value over 256 bytes. `BenchmarkExtend` showed no difference beyond its noise.

Two things keep honest clients from being dropped again and again. A waiting ticket's weight now includes its name, so a new session
whose values stay as they are is owed 63 MB at most, under the limit of 66. And a client acknowledges each MiB at once, where it could take a second.

| option | why not |
|---|---|
| Weigh each waiting ticket as 64 KiB. | A client could wait for only 256 records. |
| Put off grants to a session that is full. | Everybody behind it would wait, and the rule for who is due would change. |
| Send a long part in pieces. | It bounds no memory: 100,000 tickets make 6.5 GB. |
| Count waiting tickets' weights against the key. | 4,096 waiters for one full value would refuse the holder its next lock. |
| Only refuse a key that is over its bytes. | Its dead sessions would keep a restarted worker out for ten minutes. |
| Forget idle sessions early, and refuse no new one. | That raises the floor for every key, or needs a floor for each. Sessions with tickets or cites would still need a refusal. |
| Let the leader refuse by its own count. | Witnesses could not tell that from censorship. As part of `Fit`, it ends their watch on exactly the frames that no batch may take. |

A first version charged a waiter's value only at that session's next step. One commit then gave 25,000 sessions of one key 1,571 MiB.

## Left

- The bounds are for each key, and the owner decides how many keys there are. A key at its limits takes about 1 GiB of parts in a burst, twice that while they are built.
- Tickets of dead sessions count until their leases end. Ten crashes with 100,000 each keep the key waiting that long.
- A key that leaves over 256 MiB unread within 4 s waits up to 4 s.
- One key's 250,000 sessions can be used up by a loop that starts over 375 a second. Its older sessions go on working.
- A worker whose clock is fast puts off the drop of its dead sessions by as much, up to ten minutes.

## Review

No random run reached these limits, so tests can now lower them for every node through `File.Limits`. Over 6,000 such runs, of all four kinds,
had about 17,000 sessions dropped or forgotten and 23,000 refused, and broke no promise. CI runs the kind that spans shards.
The simulator has no `Once` ids. Each is a record in the same commit, so it rests on P6.

| question | answer |
|---|---|
| Can a leader get live sessions dropped? | It could: it held six certificates back and then logged them at once. Silence now counts from a frame's signed send time. |
| Do the new tests notice a break? | Six were made on purpose: in undo, in four fields of a checkpoint, and in delivering a dropped part. Each was caught. |
| Is an honest leader blamed? | No proof. `withheld-frame` findings under faults were as rare as with the real limits, 5 against 4 in 1,000 runs. `withheld-expiry` came up in 18 runs, and in none once the simulator stopped holding back notices alone. |
| Is 1 GiB plus 1 KiB for each dropped session right? | Yes, for what one batch builds: 945 bytes each. What is kept stays within 1 GiB, which the test now demands too. |
| What does it cost with 16,000 keys? | 0.15 ms once a second, or 0.4 ms while a key is over 128 MiB. A batch visits only its own sessions. |
| Do `audit` and `history` take a dropped part? | Yes. Neither reads a grant's value. |

Three runs failed by the simulator's own fault. In two, the low limits outlasted the faults. In one, the check of leases missed
that a frame can first leave by a detour, and dated it too late.

The review also found an older fault: [rare certificates](rare-certificates.md).

## A regression that only a benchmark showed

`client-per-worker` then collapsed, four times in four: 11,589 calls failed in the worst run. Each client had loaded 256 records and gone idle without
acknowledging its last part, so live sessions were dropped as dead. Thousands learnt that by an appeal in the same second, and the load process, which has
20,000 files for 16,000 clients, could not dial the witnesses. It never recovered. With a tenth of the records the limit was not reached.

An idle client now acknowledges anything over 1 KiB within a second (`TestIdleClientsLeaveTooLittleUnreadToBeDropped`). We had taken silence to mean
death, and the only run with many clients had been too small to contradict that.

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
- Silence goes by the log's age. A leader that holds certificates back and then logs them quickly can make live sessions look silent.
  That drops some only if their key has over 128 MiB unread, and it costs them grants but no safety. This is from reading, and was not run.

# An empty witness can take over 30 s to rejoin (open)

Found by measuring on separate machines, where it took 24 to 43 s ([starting-sooner.md](starting-sooner.md)).

**How it shows.** On one busy machine, with three witnesses, a coordinator and the load on 4 cores, and 3 million records:

| grants offered a second | the witness's link | good again after |
|---|---|---|
| 30,000 | 60 MB a second | 24 s |
| 120,000 | 60 MB a second | 30.2, 30.2 and 27.9 s |
| 120,000 | no limit | 16.9 s |

So it shows only narrowly here, and not in every run. In the first run at 120,000 those cores carried about 100,000.

**Cause.** In that run the copy took 17 s, and the replay of the log since its checkpoint 13 s more. A checkpoint comes over one link, since no two witnesses have the same one.

**No fix was tried.** It would take fresher checkpoints, or a copy from several peers at once.

**Test.** `test/known/refill-misses-30s`, which is expected to fail but depends on the machine.

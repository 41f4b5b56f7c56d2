# overload-drops-live-sessions

**Fixed by [freeing the replies and keeping the session](../memory-budget.md#unread-replies).** This is the first attempt, which only narrowed it.

**Found** by an independent test of the record of a loaded cluster, with no fault.

**How it shows.** Three witnesses have 400 MiB each, and the coordinators' link carries 200 Mbit/s. 200 clients each hold a lock under a lease of a minute, while 8 goroutines of each overwrite a record of 64 KiB twice. Within 37 to 58 s, 68 to 116 clients lose their lock, and 544 to 914 of the 3,200 calls give `ErrUnknownOutcome`. No answer was wrong. Without a limit on memory all calls succeed in 37 s, and no lock is lost. With 50 clients it does not show. It needs a busy host.

The last release has no `dropUnread`, and fails worse under this load in another way: 57 epochs, and 195 locks lost. It has the same mistake in `dropSilent`: in a test of its ledger, 73 of 200 holders with 1 MiB unread each were dropped after 5 s.

**Cause.** `Ledger.silent` means that no frame of a session was stamped for 3 s. Under a backlog a live client's frames wait longer than that, and its acknowledgements wait in them. Its replies count as unread meanwhile, and an `Apply`'s has the old value. `dropUnread` dropped such sessions once they kept a quarter of the requests' pool. `dropSilent` has the same test, at 128 MiB for a key.

**What is fixed,** under rules 2. That drop only makes room, since refusals bound the memory. So a session that holds or waits is now left to its lease,
as long as a quarter of the pool will be free once its key's active sessions have read their replies. Every key then still has room. A pass drops no session that it did not drop before.

| four runs each, side by side on a busy host | before | now |
|---|---|---|
| locks lost of 200 | 68, 111, 129, 139 | 0, 0, 0, 10 |
| calls that failed, of 3,200 | 530 to 1,104 | 423 to 1,266 |
| seconds | 48 to 61 | 64 to 92 |

One run of each had 150 Mbit/s. In quieter runs neither lost a lock or a call, and both took about 47 s.

**What is left.** Holders are still dropped beyond three quarters of the pool, where other keys' replies count too, and by `dropSilent`, which is unchanged.
Sessions without a lease are dropped as before. Until a lease ends, the log cannot tell a dead holder from one behind a backlog. A full cure must free a session's replies and keep its locks, which the chain of parts does not allow.

**What failed.**

- Sparing every holder lost no lock in two runs. But dead holders then shut out their key for a whole lease, up to 5 minutes.
- Leaving out all keys' active replies let a busy key take the free quarter, and shut out the dead holders' key.

**Tests.** `TestHoldersWhoseFramesWaitKeepTheirSessions` failed before with 40 holders, and is still expected to fail with 55.
`TestDeadHoldersRepliesShutNobodyOutAndGoWithTheirLeases` and `TestSilentHoldersMakeWayOnlyForAnotherKeysReplies` each catch one of the failed attempts.

**Cost.** Dead holders can keep three quarters of the pool until their leases end, where they kept one, so fewer large requests run at once meanwhile.
Under the backlog, calls wait for room and miss their deadlines where they used to fail with their session, and the burst takes longer.

# overload-drops-live-sessions (open)

**Found** by an independent test of the record of a loaded cluster, with no fault.

**How it shows.** Three witnesses have 400 MiB each, and the coordinators' link carries 200 Mbit/s. 200 clients each hold a lock under a lease of a minute, while 8 goroutines of each overwrite a record of 64 KiB twice. Within 37 to 58 s, 68 to 116 clients lose their lock, and 544 to 914 of the 3,200 calls give `ErrUnknownOutcome`. No answer was wrong. Without a limit on memory all calls succeed in 37 s, and no lock is lost. With 50 clients it does not show. The last release fails worse under this load: 57 epochs, and 195 locks lost.

**Cause.** `Ledger.silent` means that a session's last stamped frame was sent over 3 s ago. Under a backlog a live client's frames wait longer than that, and its acknowledgements wait in them. Its replies count as unread meanwhile, and an `Apply`'s has the old value. `dropUnread` drops such sessions once they keep a quarter of the requests' pool. `dropSilent` has the same test, at 128 MiB for a key.

**Test.** `TestHoldersWhoseFramesWaitKeepTheirSessions`, which is expected to fail.

# `--vouch` waits 3 s for a silent peer (open)

Found by a second reader of the tests that [the fix of vouch-outruns-the-peer-that-knows](vouch-outruns-the-peer-that-knows.md) changed. It is that fix's price.

**How it shows.** After an outage of 2.5 s, service used to return within 200 ms of the word, and the holder kept its lock. It now returns after 3 s, and the holder loses it.

**No fix is possible** without the loss of data that the wait prevents, since a dead peer and a slow one look alike. An operator needs far longer than a lease to vouch, so real holders have lost their locks by then.

**Tried.** A witness gave respites while it waited. The holder then kept its lock if the word came within 3.5 s of the crash, and lost it at 5 s. Service still took 3 s in every run.
No operator is that quick, and a run that is not yet good has no marker of its own to keep its word in, so it was reverted.

**Test.** `TestAVouchAfterAnOutageOfHalfALease`, which is the old case, and is expected to fail.

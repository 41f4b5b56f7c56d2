# `history --key` and `audit --late` silently left out log of format 1

Found by an independent test of upgrades.

**How it showed.** On an archive of format 1, `history --key` gave no write for a key that had made three, and exited 0. `audit --late` counted late requests, and listed none.

**Cause.** The walk over an archive skips runs of format 1, which each reader has to ask for. The search by key did not, and the audit only counted them.

**Fix.** `history --key` searches those runs too. `audit --late` says how many requests it has not listed, since the frozen reader times whole frames and names no request.

**Test.** `TestAnOldArchiveGivesAKeysWritesAndSaysWhatItDoesNotList` in `compat`, which failed before.

**Cost.** A search by key also replays the log of format 1.

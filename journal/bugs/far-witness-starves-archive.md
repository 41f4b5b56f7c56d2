# One slow link left an archive behind for good

Found by an independent test of the archive. The last release has it too.

**How it showed.** The archive's link to one witness carried 16 Mbit/s, and the log grew by 6 MB a second. It lagged 62 s after 80, though the other two witnesses were on a fast link. It would have had a gap once they dropped that log.

**Cause.** A reader changed its source only when a reply had no batch, and one that is behind always gets some. `backup`, `history` and `audit` read the log in the same way.

**Fix.** A reader that has waited a second for full replies notes that witness's rate, and moves to the fastest, or first to one whose rate it does not know.
A rate, or a failure, stands for ten times as long as it took to learn. A witness that is tried has 3 s for its first reply, or twice what the last source took if that is more.
The reader moves only after a certified stretch, so rival tails cannot undo its progress.

**Not changed.** A checkpoint still comes from one witness, however slow its link.

**Test.** `TestAReaderThatStaysBehindLeavesASlowWitness`, which failed before.

**Cost.** A reader that stays behind spends up to about a tenth of its time on each witness that is slow or silent. One that is behind for less than a second tries none.

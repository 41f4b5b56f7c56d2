# Large writes over a thin uplink cost a lock (open)

Found by an independent test of slow links.

**How it shows.** Three writes of 1 MiB in a row, at 8 Mbit/s and with five witnesses, cost an unrelated lock.

**Cause, by reading.** Each write leaves six times, and renewals wait behind it. Once it is certified, the next is framed while the links to the witnesses are still full.

**No fix was tried,** for lack of time. `congested` could heed those backlogs even when nothing is uncertified.

**Test.** The case `large-write-costs-lock`, which is expected to fail.

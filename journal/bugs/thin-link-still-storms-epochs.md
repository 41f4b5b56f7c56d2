# Thin link still storms epochs (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** An honest leader can get a delay record or lose its epoch if one write of each client takes about a second of its link, or 5 s for writes of a MiB. So can one whose link has under about 2 Mbit/s.

**Cause.** The witnesses' patience is bounded, since they cannot tell a thin link from [a slow reader](slow-reader-stalls-ten-seconds.md). The test has 0.8 Mbit/s. A MiB every 2 s at 4 Mbit/s, which cost real nodes two epochs, cost none in the simulator.

**Test.** `TestALargeWriteOnAVeryThinLineCostsNoEpoch`, which is expected to fail. No fix has been tried since the review.

On real processes, 100 clients that each wrote 256 KB over a link of 20 Mbit/s caused about 40 epochs, and calls waited for up to 45 s.

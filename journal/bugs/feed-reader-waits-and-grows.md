# Feed reader waits and grows (the wait is open)

Found by an independent review of what the journal and the manual admitted.

**How it showed.** A reader of the change feed waited for a dead worker's transfer for that worker's lease, and kept all later commits in memory meanwhile.

**Cause.** Only the shard that still has the records locked knows their old values, so the reader looks ahead there for their write. It kept every page that it passed.

**Fix of the memory.** It keeps 64 pages, which are usually 1 MiB at most. Beyond those a second stream looks only for the ends of the pins that are held, and the pages between are fetched again in their turn. That costs reading them twice.

**Test.** `TestAReaderKeepsLittleWhileItWaitsForADeadWorker`.

**Still open.** The wait, which `TestADeadWorkersTransferHoldsUpNoLaterCommit` shows. The home's records are free after the decision, so later commits can depend on the transfer, and more on those.
A reader that let the rest pass would have to name all that it had kept back in each cursor, without bound. No fix has been tried.

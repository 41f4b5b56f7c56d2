# Key copy delays writes (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** With a copy of a worker's key, a leader can put that worker's writes back by hundreds of rounds.

**Cause.** A key's sessions take turns to be offered, and a write holds no batch until its turn comes. Meanwhile it only [bars the requests for its records](late-read-passes-a-queued-write.md) that were sent over a second later.

**What failed.** Two ways to have a write hold batches from its arrival. Both make the test's symptom go.

- We dated each offer from its relay's arrival. All of the liar's tests passed, but only since it holds next to nothing: a batch can be countersigned after one offer has closed and before the next opens.
  Behind a flood of 60 KiB on each of 200 links, another key's read was answered in 19 ms, long before the flood was in the log.
- We also let every relay that waits for its turn hold batches. Then any worker's queue stalls the whole shard, under an honest leader too. That read took 300 ms, where it takes 9 today.
  In `TestAQueueOfSecondsDelaysOnlyTheReadsOfItsRecords` another record's write took 0.7 to 1.3 s, where 0.3 is allowed.

**Not tried.** A key's sessions could take turns by bytes. That would help only a write that is smaller than the flood's frames, and the accomplice can choose those.
A write could also hold only the batches that have a later request for its own records, but a worker could then stall the shard by queuing a write of a busy record.

**Test.** `TestACopyOfAKeyPutsNoWriteBack`, which is expected to fail.

# A netting job across shards whose records grow while it waits leaves a gap in the feed

This is what the fix of [grown-netting-job-leaves-a-feed-gap](grown-netting-job-leaves-a-feed-gap.md) had left. We showed it with that test's script and a second shard.

**How it showed.** An `Apply` deletes 4,320 records in its second shard, and each has grown to 64 KiB when its turn comes. Every reader of the feed ended with `ErrGap`.

**Cause.** A page of the feed ended only between steps, and the store takes none of over 256 MiB. That shard has only a pin, and must make whatever writes the home has decided.

**Fix.** From rules 6 a witness cuts a long step into pieces of about 1 MiB, and the reader joins them. So no page is much over 4 MiB, whether it is saved, filtered or sent.
A piece carries its step's number beside its own, so cursors are the same as before, and the archive and the book still see whole steps. Whether to cut goes by the batch's rules, so all witnesses cut alike, and a reader can go on at another.
A piece that has only `Once` ids passes the witness's filter, since the next may have a record. The reader drops the step if none had.

A step can have a little over 1 GiB, which is all that a witness saves without being asked again. It would have forgotten its reader before the last piece was queued, so a batch is now saved whole if a reader has asked lately.

**Tests.** `TestAStepInPiecesReachesEachReaderAsIfItWereWhole`, `TestTheLongestStepOfAPinIsKeptInShortPages`. The script's reader now passes all 8,640 writes.

**Cost.** It needs rules 6, since a reader of 0.6.0 cannot join pieces. The reader still holds a whole commit in memory.

**Dropped on paper.** Our first plan was for the client to refuse the job before its decision. That refuses a job that works, and behind an agent four languages would have had to derive the refusal from the proof.
A higher limit on pages would have cost a witness three more copies of the step.

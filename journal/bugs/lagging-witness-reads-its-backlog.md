# A witness that fell a second behind hung for half a minute

**Found** by CI, in the case of [the rolling restart](rolling-restart-redial-storm.md): twice in a row, a witness was not safe to stop after 20 s.

**How it showed.** We ran that case with one or two spinning loops beside the nodes. Among the clients' first calls, up to three of five witnesses stopped answering `status`, for up to 32 s, while they used all the processor time that they could get.
One or two such witnesses cost no call, so the case had not noticed them. It noticed only if the hang outlasted its wait.

**Cause.** Our own [bar on overtaking](altered-coordinator-failovers-hide-a-held-write.md). Once an offer is a second old, a witness reads a proposal and all its unstored ancestors before it echoes.
To a witness that is a second behind in its replay every offer looks that old, and it has up to 256 unstored batches. So each proposal cost it 256 batches' work, and it fell further behind.
In three profiles nearly all the time was in `bars`, and in collecting its garbage.

**Fix.** While an offer is overdue, a witness first stores the batches that a majority has echoed, and judges a proposal only then. What it must read is thus only what still waits for echoes.
It withholds more echoes than before and never fewer, so the bar is as strong. The witnesses that countersign a batch must store its ancestors anyway, so a majority never waits for anything new.

**Considered.** Skipping the check of a proposal that a majority has echoed leaves one full reading for each newest proposal, since that comes before its echoes. Waiting for the parent in every case would cost a trip between witnesses for each batch.
A running summary of the ancestors would have to forget each one as it is stored, or it could vouch for a frame that the rules had skipped.

**Test.** `TestAWitnessThatLagsDoesNotReadItsBacklogForEachProposal`. Without the fix, the witness reads 9,867 batches for 46 proposals.
With the fix, the case ran to its end beside one and two loops, and each wait was at most 19 s, of which 15 are the rule for crowds.

**Cost.** While an offer is overdue or a large write is listed, an echo waits for the witness's own replay.

**Lesson.** A check that runs only when something is late must not cost more the later it gets. The simulator charges nothing for computing, so it could not show this.

**A slip.** The new test's file took the name of an existing one, and so replaced four tests. An independent reader of the change noticed, and brought them back unchanged.

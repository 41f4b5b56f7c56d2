# An archive gets no times from a distant witness (open)

Found by an independent test of the dating of batches. The last release's archive lacks them too.

**How it shows.** Under steady load, an archive had the times of a witness 50 ms away for none of 4,707 batches. With one wrong clock among the other two, no write could be dated, and `restore --until` was refused.

**Cause.** A reader waits 250 ms for the rest once a majority has answered. A new link takes about four round trips, so each dial is cancelled and begun again.

**Left to try.** Letting a dial outlive its question. A longer wait would slow every reader beside a hung witness. No fix was tried.

**Test.** `test/known/archive-never-hears-a-far-witness`, which is expected to fail.

# `restore --until` takes an outage for clocks that leap back (open)

Found by an independent test of the dating of batches. The last release loses those writes too.

**How it shows.** All clocks were 6 s ahead, and were put right. The moment was 3 s later, and the coordinators paused for 6 s after it. The restore exited 0 without the last 6 s of writes. With no pause it is refused.

**Cause.** A fall of the clocks and a later leap of the same size are taken to show that they went behind and came back. The leap is matched by its size alone.

**Left to try.** Under rules 2 the witnesses' times show that no clock was set in that leap, but `crossings` is not told. No fix was tried.

**Test.** `TestAnOutageIsNotTakenForClocksThatLeapBack`, which is expected to fail.

# A witness on a thin link blames an honest leader (open)

Found by an independent test of slow links. The previous release has it too.

**How it shows.** One witness of three is behind 10 Mbit/s, and falls behind. It records that a frame was unstamped for 2 s, though no call took over 58 ms. Nobody is convicted or replaced.

**Cause, by reading.** It times the leader by when the next batch arrived. That batch was cut before the offer, and spent seconds in the link's queue.

**No fix was tried.** The witness could wait until a batch logs a countersignature that followed the offer, as it does for a held write. That must not let a leader which logs none escape its record.

**Test.** The case `slow-witness-blames-leader`, which is expected to fail.

# Fast dates blame honest leader (not reproduced)

Found by an independent review of what the journal and the manual admitted.

**How it would show.** A key that dates its requests ahead may earn a delay record for an honest leader that is often slower than the tolerance.

**Attempts.** In the simulator, one of three busy clients had a clock that was ahead by 0.9 or 2 times the delay of the leader's links. That delay was 20, 100 or 250 ms, in either direction. No run of 15 s left a record at the witness that was watched. A leader that is slow only now and then was not tried.

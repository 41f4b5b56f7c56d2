# A round trip that grows costs honest leaders their epochs (open)

Found by an independent test of the core. The last release has it too, and worse.

**How it shows.** The coordinators' round trip grew from nothing to 200 ms, while one client wrote 1 MB each second. There were 2 to 14 failovers with delay records, and small writes took up to 10 s. It ended by itself within 15 s. With 200 ms from the start, no record was made.

**Cause.** Not traced. Probably the connections' windows fit the old path, so that a large frame takes longer than its offer allows, as in [large-write-storms-epochs](large-write-storms-epochs.md).

**No fix was tried.**

**Test.** [longer-path-storms-epochs](../../test/known/longer-path-storms-epochs).

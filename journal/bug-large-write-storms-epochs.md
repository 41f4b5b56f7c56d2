# One large write over a leader's thin link stops the shard (open)

Found by an independent test of slow links. The first release has it too.

**How it shows.** The coordinators are behind 30 Mbit/s. After one `Apply` of 1 MiB there are 39 to 48 failovers in 40 s, and the shard does not serve. A write of 128 KiB causes none.

**Cause, by reading.** Every witness offers the whole frame, and the batch takes it back to each. A leader's time for an offer (`hold/records.go`) covers one copy each way, and not eleven.
The witnesses offer it again to each new leader, and their view changes probably wait behind it.

**No fix was tried,** for lack of time. More time for a large frame, or none counted while the link has a backlog, would also be time that a cheating leader can use.

**Test.** The case `large-write-storms-epochs`, which is expected to fail.

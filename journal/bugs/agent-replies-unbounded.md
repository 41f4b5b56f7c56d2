# Unread replies took the agent past any memory

Found by an independent test of what this journal had left open.

**How it showed.** A caller sent 64 `Get`s of 16 MiB and was slow to read them. The agent passed 1 GiB, and with 100 it passed 4.

**Cause.** Only requests were counted, and a write had no deadline.

**Fix.** A reply over 16 KiB takes its size from a room of 64 MiB before it is encoded, and gives it back when it has been sent, or after 30 s. The same case now peaks at 399 MiB.

A `Get`'s size is known only once it has been read. To reserve the most that it could be would let 500 waiting reads of two records fill the room. So one that finds no room drops its values, waits, and reads
again. It keeps its share for 30 s at most, since it may wait for a lock whose holder needs the room.

Two versions failed. With a limit of one second, slow reads lost their shares and made more reads, and under the race detector 6 of 20 never ended. With at most two reads, the second was
often a few bytes larger, since its tokens had grown. It then waited with its values, and the agent passed 1 GiB again.

`Acquire` and `Apply` cannot be repeated, so they wait with their values, unencoded, for a room of their own. Those values and an open grant's are still bounded only by `--max-grants` and the limits on one request.

**Test.** `TestUnreadReplies`, which fails if the room has no bound.

**Cost.** A caller that does not read can delay others' large replies of the same kind by 30 s for each 64 MiB, and then loses its own.

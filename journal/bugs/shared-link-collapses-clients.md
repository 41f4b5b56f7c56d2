# Clients that shared a thin link filled it with copies

Found by an independent test of the [fix for large replies](large-replies-collapse-the-client.md). The first release has it too.

**How it showed.** 40 clients behind 8 Mbit/s each read 12,000 bytes at a time, and 38 to 40 lose their locks. The same work through one client loses none.

**Cause.** A reply that waits behind other clients' bytes does not show as arriving. So the leader sent it again, and so did every witness if it was under 16 KiB. The copies made all later replies overdue.

**Fix** (`session/queue.go`). Halfway to a frame's being overdue, the client greets the witnesses. If f+1 of them take longer than a whole round once did, the queue is on its own link.
It then asks for no copy of over 2 KiB until 0.7 of the lease has passed, and after that only one witness. Frames go to the witnesses as early as before.

**Not chosen.** Backing off after duplicates would let a leader teach a client to wait, by answering late.

**Test.** `TestClientsThatShareAThinLinkGetEachReplyOnce`, in which all 40 locks were lost. The case that showed it loses none, with queues of 50 ms, 200 ms and 5 s, and has 706 to 762 reads in place of 174.

**Cost.** A greeting for each frame that takes over 150 ms. A client whose witnesses are slow to answer [waits longer for a reply that its leader withholds](slow-sender-holds-large-replies.md).

# A round trip that grows costs honest leaders their epochs

Found by an independent test of the core. The last release has it too, and worse.

**How it shows.** The coordinators' round trip grew from nothing to 200 ms, while one client wrote 1 MB each second. There were 2 to 14 failovers with delay records, and small writes took up to 10 s. It ended by itself within 15 s. With 200 ms from the start, no record was made.

**Cause.** It is TCP's congestion control. With one run each, the case lost 3 epochs under BBR, 6 under CUBIC and none under Reno.
The first two remember a connection's shortest round trip. As we understand it, BBR then sizes its window for the old path for 10 s, and CUBIC leaves slow start at once. So a large frame takes longer than its offer allows.

| option | |
|---|---|
| More patience while the frame is moving | A cheat could stall the shard for that long, by reading slowly. |
| Dial again when the path has changed | Witnesses give up on a leader whose link is down. |
| Reno on every link | It is far slower on a long path that loses packets, where an operator may have chosen BBR. |
| **Reno only on a link whose path has grown** | Built. |

**Fix** (`shell/path_linux.go`). Before a write of over 64 KiB, a link with nothing unsent compares its round trip with its shortest. If that is 50 ms over twice as long, the connection moves to Reno.
Three runs under BBR and three under CUBIC then lost no epoch and made no record. The slowest small write took 1.0 to 1.7 s, in place of 3.5 and 5.3.

**Cost.** A queue that other traffic has built can pass for a longer path. The link then stays with Reno until it is dialled again.

**Test.** [longer-path-storms-epochs](../../test/known/longer-path-storms-epochs), which must now pass.

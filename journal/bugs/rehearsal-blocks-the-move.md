# A rehearsed move stops the real one

**Found by** an independent test of the operator's tools.

**How it showed.** The manual asks for a rehearsal of a move, on a cluster from `restore --local`. Afterwards the real cluster was sealed, and `restore --move` refused its last backup. It said that the rehearsal had taken its place, and to back that up instead, which would have lost every write since the rehearsal began.

**Cause.** [An earlier fix](move-takes-an-earlier-moves-backup.md) took any local move to replace every earlier cluster, even one that still served.

**Fix.** A local restore of a sealed backup notes that backup's cluster in the owner's directory. A local move counts only against clusters with such a note.

**Test.** `TestARehearsedMoveDoesNotStopTheRealOne`.

**Cost.** If a cluster was restored locally from an unsealed backup and sealed afterwards, `--move` takes its sealed backup once, even after a later local move. I thought that nothing tells that from a rehearsal, but [the order of the seals does](move-takes-a-replaced-clusters-backup.md).

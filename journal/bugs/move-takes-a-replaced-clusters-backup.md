# `restore --move` took the sealed backup of a cluster that a local one had replaced

**Found by** reading the cost of [rehearsal-blocks-the-move](rehearsal-blocks-the-move.md), which said that nothing tells this from a rehearsal.

**How it showed.** A cluster was restored locally from an early backup, and the old one was then sealed to stop it. Clients wrote to the new one. When that was moved, `--move` took the old cluster's sealed backup, exited 0, and so lost every write to the new one. It did so before the right move and after it.

**Cause.** A local cluster counted as a rehearsal unless it came from the sealed backup itself, by `--move`.

**Fix.** The order of the seals does tell them apart. In a rehearsal the real cluster is sealed last. So the note of a seal now lists the local clusters that were sealed already, and `--move` refuses if a later local cluster has been sealed since, or if any local move has been made since. No clock is asked.

**Not chosen.** Refusing after any later restore is simpler. But a rehearsal on the last backup itself is allowed, and a cluster whose stand-in signs its seal has no note at all, so every rehearsal would stop its move.

**Test.** The transcript `restore-after-seal.txtar`, which failed before.

**Cost.** A rehearsal that was itself sealed makes `--move` refuse if the real seal has no such list: a stand-in or 0.5.0 signed it. The error says to leave out `--move`, which loses no other check.

**What is left.** A local cluster that serves and has never been sealed looks like a rehearsal in every file. `--move` then takes the old backup, but that move skipped its first three steps.

# `--safe-to-stop` said yes beside its own warning

Found by an independent test of operating a cluster.

**How it showed.** One witness's disk took half a second a write. `status` noted that it was no spare, and called another safe to stop. Writes then took 6 s, and a holder lost its lock.

**Cause.** The check judged lag in batches, which a light load never reaches. The lag in time fed only the note.

**Fix.** A witness that is no spare does not count towards the remaining quorum, nor as a spare in `NoSpareWitness`.

**Not chosen.** Making it unready, or not "good". The lag is remembered for up to 6 s, so two passing hiccups would have a working shard reported as slow or down.

**Tests.** Those of [safe-to-stop-broken-link](safe-to-stop-broken-link.md).

**Cost.** A rolling restart of three witnesses may wait 6 s more for each.

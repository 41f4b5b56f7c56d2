# An epoch that was opened on an undone batch

Seed 1250000054 of the random runs left a shard without grants for over 20 s, with every node up.

Two witnesses sent their view changes, and the leader opened its epoch on the longer of their logs. The third had restarted and had no vote, but its log ended in a later epoch.
The two then fetched that log, which undid the batch on which the leader had built. Nobody could store the new epoch, and the two did not complain, probably because several failed epochs had made them patient.

A witness in that state now asks for another epoch. That changes no rule of safety. We did not forbid the fetch, since a witness may need an earlier epoch's branch to reach the batch that a new epoch names.
Only that seed guards the fix, and a change of timing can move it off the case.

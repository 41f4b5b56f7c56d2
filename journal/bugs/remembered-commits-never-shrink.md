# A session's map of remembered commits never shrank

Found by reading, in an attempt on the ledger with a client's keys ([provider-keys.md](../provider-keys.md)).

**How it showed.** A session that had once had 10,000 commits across shards under way kept 1,153 KiB with one left. No quota counted that, and a key has many sessions.

**Cause.** A Go map never gives back room.

**Fix.** `session.keep` makes the map anew once it holds under a 32nd of its most, unless that was 32 or fewer. Each copy is paid for by the deletions before it. No batch's result changes, so the rules number stays.
Dropping the map when it is empty was ruled out on paper: one commit would keep it all, and a session with one transfer at a time would allocate a map for each.

**Test.** `TestForgottenCommitsGiveTheirMemoryBack`, which also undoes a batch that shrank the map.

**Cost.** Eight bytes a session, and two comparisons for each change of the map. It was not timed.

# An older client gets `ErrFull` where a new one waits

Found by independent tests of the core and of upgrades, the second as old-client-errfull-on-empty-shard.

**How it shows.** Eight shards ran on upgraded nodes of 1 GiB. 48 clients of d2bb209 wrote values of 32 KiB across shards, and a tenth of their calls gave `ErrFull`, with nothing written. New clients got no error.

**Cause.** Commits that a home keeps for other shards [now have a bound](altered-client-decide-has-no-quota.md). A released client knows no answer to a commit that means "send it again".

**No fix is possible in the nodes,** short of giving up the bound for any client that claims to be old. Without it, one shard's outage killed the witnesses of another. `ErrFull` is the only answer of that client's
that is both true and worth repeating. It ends when the client is upgraded, so it is a step in the changelog and the upgrade guide.

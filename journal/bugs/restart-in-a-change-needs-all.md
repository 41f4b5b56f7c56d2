# A restart in a hand-over made the shard wait for every witness

Found by an independent review of what the journal and the manual admitted.

**How it showed.** A witness restarted during a hand-over while another was down, and the shard waited for every witness of the new set.

**Cause.** A member that restarted between the stop and its crossing had lost its boot nonce, and recovered as after a reboot. One that restarted just after it had a run for which no peer vouched yet.

**Fix and cost.** The marker keeps the nonce, a newcomer's too, and peers vouch for the first run from the start. See [witness-that-missed-a-change-is-no-spare](witness-that-missed-a-change-is-no-spare.md).

**Test.** `TestAMajorityServesThoughAMemberRestartsAtTheStop` restarts an old member or the newcomer at each of four moments.

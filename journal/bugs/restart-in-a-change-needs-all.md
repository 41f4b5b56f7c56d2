# Restart in a change needs all (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** If a witness restarts during a hand-over while another is down, the shard can wait for every witness of the new set.

**Cause.** A member that restarts between the stop and its crossing has lost its boot nonce, and recovers as after a reboot.

**Test.** `TestAMajorityServesThoughAMemberRestartsAtTheStop`, which is expected to fail. No fix has been tried since the review.

# Change gap passes 500 ms (already fixed)

Found by an independent review of what the journal and the manual admitted.

**How it would show.** A change of members can stop grants for about 750 ms if the leader hangs in it, where the target is 500.

**Attempts.** In the simulator the leader restarted, an order came 0 to 600 ms later, and the new leader hung 0 to 150 ms after that. The longest of 16 gaps was 277 ms. A deaf witness and a full store of evidence were not added.

**Cause and fix.** The gaps of 708 to 756 ms were measured before the last step of [hung-leader-stalls-a-change](hung-leader-stalls-a-change.md), which gives a leader only 250 ms of silence in a change.
A second search added a deaf witness, and hung the leader at 72 combinations of moments. No gap passed 400 ms.

**Test.** `TestANewLeaderHangsInAChangeWhileAWitnessIsDeaf`, which has gaps of 608 to 854 ms without that limit. The gap has not been measured with a full store of evidence, nor again on real processes.

# Change gap passes 500 ms (not reproduced)

Found by an independent review of what the journal and the manual admitted.

**How it would show.** A change of members can stop grants for about 750 ms if the leader hangs in it, where the target is 500.

**Attempts.** In the simulator the leader restarted, an order came 0 to 600 ms later, and the new leader hung 0 to 150 ms after that. The longest of 16 gaps was 277 ms. A deaf witness and a full store of evidence were not added.

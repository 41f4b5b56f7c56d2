# Planted session bars sound client (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** Just after an upgrade from 0.3.0, a leader with a copy of a profile can plant a session under another client's identity. Evicting it bars that client too.

**Cause.** Under rules 2 a first frame only names its signer, and an eviction goes by that name.

**Test.** `TestEvictingAPlantedSessionBarsNoSoundClient`, which is expected to fail. No fix has been tried since the review.

# Planted session bars sound client

Found by an independent review of what the journal and the manual admitted.

**How it shows.** Just after an upgrade from 0.3.0, a leader with a copy of a profile can plant a session under another client's identity. Evicting it bars that client too.

**Cause.** Under rules 2 a first frame only names its signer, and an eviction goes by that name.

**Fix.** Until its signer has signed a frame, a session counts as a client of its own, named by the hash of its id. `evict` is given that name, and under rules 4 (`UnprovedSignersStandAlone`) an eviction by it bars just that session.

**Test.** `TestEvictingAPlantedSessionBarsNoSoundClient`. It used to build the order from the sound client's signer, which must bar that client. It now asks the ledger whose the session is, as `evict` does, and also checks that the planted one is barred.

**Cost.** None for sessions that began under rules 3 or later.

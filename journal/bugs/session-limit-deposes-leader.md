# A key at its limit of sessions cost honest leaders their epochs

**Found by** an independent test of the record of a crowd.

**How it showed.** While one key's new clients were turned away, leaders got `held-write` records and lost up to 24 epochs in 80 s.

**Cause.** A leader must skip a first frame that has no room. A witness looked at a late offer only after the batch, at whose end guests may have been forgotten. The frame then fitted, and seemed to have been passed over.

**Fix.** The offers of a session that has yet to start hold no batch and give no `held-write`, if its key has been short of sessions since they came. A leader that ignores one that fits for a second is still replaced.

**Test.** `TestAFirstFrameThatHadNoRoomBlamesNobody`, which failed before.

**Cost.** Once a key has used three quarters of its sessions, a leader can delay its new clients' first calls by up to a second without a record.

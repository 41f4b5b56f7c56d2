# A pin could be in a session's first frame

**Found by** an independent reading of the client. It came with the fix of [profile-copy-aborts-transfer](profile-copy-aborts-transfer.md), and was shown in the simulator, not on real processes.

**How it showed.** A leader's false delivery that came just as a new session could start put a pin into its first frame. If no later frame was stamped, the pin expired unwritten, while its home ignored the orphan and took a late commit: half a transfer.

**Cause.** Only the usual path to a frame sent an empty one first. A renewal, which a refused delivery brings on, also takes waiting requests along. And the ledger granted a pin whose orphan no home would heed.

**Fix.** A renewal takes none into a first frame. The only other path, for a deaf session's releases, needs an earlier frame.
Under rules 2 the ledger also refuses a pin in the first frame of a client that has one signer. A client's slip then fails a call, and halves nothing.

**Tests.** `TestNoPinIsInAFirstFrame` and `TestNoPinIsGrantedWhoseOrphanItsHomeWouldIgnore`. `TestAFalseDeliveryToANewSessionHalvesNoTransfer` shows half a transfer with neither guard, and `ErrInvalid` with the ledger's alone.

**Cost.** One in 2^40 sessions of a released client looks like a new client's, and has such a pin refused. A pin that is granted under rules 1 and orphaned under rules 2 rests on the client's guard alone.

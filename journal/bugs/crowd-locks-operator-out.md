# A crowd of workers could lock the operator out

**Found by** a reading of the listener.

**How it showed.** Once workers had all the open files that a node gives to clients, it refused an operator's link too. So `status` and `evict` failed just when they were needed.

**Cause.** Operators had turns of their own for handshakes, but the same slots as workers.

**Fix.** An eighth of the files for handshakes, up to 128, are slots that only an operator's key gets, once the others are taken. Workers and the stores keep what they had.

**Tests.** `TestACrowdOfWorkersKeepsNoOperatorOut` and `TestANodeAtItsLimitOfFilesAdmitsAnOperator`.

**Cost.** A node has at most 896 handshakes under way, where it had 1,024.

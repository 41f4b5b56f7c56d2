# The second verifier acquits a cheat that has been removed

**Found by** an independent test with a cheating coordinator. Once the owner had removed the convict, the second verifier rejected its proof under the newest cluster file, as being against a stranger. `lockledger verify` accepted it.

**Cause.** Each form of proof was checked under the file of its epoch, but the accused was then looked up in the newest file. No vector had a file that removed a coordinator.

**Fix.** The one function that all eight forms share makes its verdict under the epoch's file. It costs nothing.

**Test.** The vectors "with the accused removed" cover a proof, a finding, a report and a delay record, and both verifiers run them. The proof's failed in the second verifier before the fix.

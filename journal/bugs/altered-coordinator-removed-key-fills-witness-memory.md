# A removed coordinator can fill a witness's memory

**Found by** an independent test of cheating coordinators.

**How it showed.** A revoked and removed key sent one `Carried` with 63 MiB of deletions. Witnesses with a budget of 512 MiB peaked at about 1,100 MiB.

**Cause.** Removed nodes may still connect, so that they can learn of their removal, and any server may send 64 MiB. A message is decoded before its sender's right to send it is checked, and a deletion grows from 2 bytes to 32.

**Open.** No fix has been tried.

**Case.** [test/known/altered-coordinator-removed-key-fills-witness-memory](../../test/known/altered-coordinator-removed-key-fills-witness-memory)

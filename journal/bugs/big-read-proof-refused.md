# `verify` refused the true proof of a large `Read`

Found by an independent test of evidence.

**How it showed.** A `Read` of 32 MiB that had to wait gave a proof of 68 MB, which both verifiers refused as too large.

**Cause.** Proofs shared the limit of evidence, 64 MiB. But a `Read` can have 4,096 values of 64 KiB across shards, and its proof shows each at its grant and at its end.

**Fix.** A proof, known by its first bytes, may have 1 GiB in `verify`, `history --proof` and the TypeScript verifier. That one prints an entry at a time, since the whole may be longer than a JavaScript string.

**Tests.** `TestAProofMayBeLargerThanEvidence`, and "only a grant's proof is read beyond 64 MiB".

**Cost.** A file that begins like a proof can make a verifier read 1 GiB.

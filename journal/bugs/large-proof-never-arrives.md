# A large proof never crossed a thin uplink

Found by an independent test of the fix of [large-proof-stays-with-client](large-proof-stays-with-client.md).

**How it showed.** A proof of 12.5 MiB reached no witness in 40 s over 20 Mbit/s, though the worker had sent 95 MiB.

**Cause.** All five witnesses fetched it at once, and each gave up on a portion after the time that it needs on a link of its own.

**Fix.** A portion gets that time once for each witness. The same case then takes 24 s.

**Test.** `TestALargeProofCrossesAThinUplink`, which failed before.

**Cost.** A sender that stalls keeps its own key's next large piece waiting for 20 s, in place of 4.

# A listing hung on a witness that was cut off

Found by an independent test that tried faults from public reports on other systems.

**How it showed.** A listing moved to a witness that had lost the other nodes, and stayed there without a name or an error.

**Cause.** A witness answers "building" until a certificate covers what it has scanned, which one that is cut off never gets. The client asks again without limit, since a large index takes long.

**Fix.** A witness refuses once its scan has stood still for a second without that certificate, and the client goes on to the next. A limit in the client could not tell a large shard from a stuck witness.

**Test.** `TestAWitnessThatGetsNoCertificateStopsBuilding`, which failed before.

**Cost.** None.

# `status` said nothing of a half-finished upgrade

Found as a lead by an independent test of the operator's tools.

**How it showed.** After the first step of a rolling upgrade every witness was good, though the upgraded ones countersigned nothing.

**Cause.** A witness's complaint was printed only while its shard was down.

**Fix.** A note names those witnesses. `--safe-to-stop` already left them out.

**Test.** `TestAWitnessThatIsUpgradedAheadOfItsLeaderIsNoted`, which fails without the note.

**Cost.** None.

# A revocation counted on a standby that could not lead yet

Found by an independent test of the operator's tools.

**How it showed.** One witness and the standby had been upgraded from rules 1. `revoke` carried out an order against the old leader, and nobody led until the upgrade went on.

**Cause.** The guard took any coordinator that a majority hears for a successor. Witnesses of rules 1 hear an upgraded one, and do not countersign for it.

**What failed.** I first refused while any witness complained of its leader's rules. A second test stopped that witness, or upgraded the standby first, and the order went through (`revoke-misses-upgraded-standby`).

**Fix.** Witnesses and coordinators say which rules they run, and a successor needs a majority with its own. Those of rules 1 are known by not saying.
A standby that the operator cannot reach is taken for one of the command's release.

**Test.** `TestASuccessorMustRunTheRulesOfAMajority`, which fails without the comparison. Both reproductions pass against nodes of d2bb209.

**Cost.** A question to each coordinator.

# A revocation counted on a standby that could not lead yet

Found by an independent test of the operator's tools.

**How it showed.** One witness and the standby had been upgraded from rules 1. `revoke` carried out an order against the old leader, and nobody led until the upgrade went on.

**Cause.** The guard took any coordinator that a majority hears for a successor. Witnesses of rules 1 hear an upgraded one, and do not countersign for it.

**Fix.** `revoke` refuses an order against a coordinator while any witness is upgraded ahead of its leader. Old witnesses cannot say which release a standby runs, so it does not try to tell.

**Test.** `TestNoCoordinatorIsSparedInTheMiddleOfAnUpgrade`, which fails without the check.

**Cost.** Between the first and third steps of a rolling upgrade, a coordinator can only be stopped, and not revoked.

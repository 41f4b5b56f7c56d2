# A step of the witnesses' clocks made the audit charge lock waits to the provider

Found by an independent test of audits.

**How it showed.** Five writes waited behind a holder, and all witnesses' clocks were set back by 2 s meanwhile. The audit called all five late. A step forward would hide a late grant.

**Cause.** A lock wait was the difference of two times of day.

**Fix.** Under rules 2 a witness's times [show whether its clock was set](until-misses-jump-in-a-stall.md) between them. Such a witness counts as missing for that wait, so a step of most clocks leaves the request in doubt.

**Test.** `TestAStepOfMostClocksLeavesALockWaitInDoubt`.

**Cost.** A request that waited while most witnesses rebooted is in doubt too. Log of rules 1 does not show steps, and is counted as before.

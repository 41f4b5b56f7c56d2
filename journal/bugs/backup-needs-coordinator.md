# After the witnesses restarted together, `backup` needed a coordinator

An independent test of backups stopped the coordinator and restarted all witnesses. They stay out of good standing until an epoch opens, so only a salvage worked.

**Cause.** A horizon was sure only with a good majority. An epoch also opens with all witnesses, of which at most f were emptied, and the backup had no such rule.

**Fix.** It has that rule. A backup's reader judges by vouchers alone, so a voucher has to say whether the disk was emptied. `since` is ignored from a witness that is not good, and such a witness puts a marker there.
The layout is unchanged: older programs read such a backup as a salvage, and older witnesses still need `--salvage`.

**Rejected.** The taker could ask for each witness's status, and leave out the vouchers of emptied ones. But salvages already made from emptied disks would then have passed for whole.

**Test.** `TestACutNeedsNoCoordinatorAfterAllWitnessesRestart` in `follow`, with none, one and two of three disks emptied.

**Cost.** None.

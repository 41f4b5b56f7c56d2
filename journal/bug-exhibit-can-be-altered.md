# An exhibit could be rearranged and still verify (partly open)

An independent test of evidence listed a part twice, and led another's headers on to a later certificate. `verify` showed the payment twice, or 13 s later.

**Cause.** Each part and entry was checked alone. A step took the time of whatever certificate ended its chain.

**Fix.** Parts and entries must strictly ascend by batch and by their place in the tree, which is the order in which they were always written.
A step has a `certified` time only from its batch's own certificate, or from witnesses' times that fix the middle one whatever the others would say.
Anything else is `no_later_than`. The maker now adds the witnesses' times to every step that lacks its own certificate.

A longer chain is not refused. An honest one after an outage looks the same, and only the bodies, which hold values, could show that no earlier certificate is in the log.
So a maker can still take a step's time away, as it can the step. Nothing false is shown, but the original reproduction counts a missing time as another story, so this stays among the known issues.

**Tests.** `TestAnExhibitThatIsRearrangedIsRefused` and `TestAMakerCanLeaveOutAStepsTimeButNotMoveIt` in `audit`.

**Cost.** A busy shard's exhibits grow by 216 bytes for each batch up to the end of a step's stretch. Old exhibits show "or earlier" where they had a later batch's time.

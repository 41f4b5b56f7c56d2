# An exhibit could be rearranged and still verify (partly open)

An independent test of evidence listed a part twice, and led another's headers on to a later certificate. `verify` showed the payment twice, or 13 s later.

**Cause.** Each part and entry was checked alone. A step took the time of whatever certificate ended its chain.

**Fix.** Parts and entries must strictly ascend by batch and by their place in the tree, which is the order in which they were always written.
A step needs its batch's own certificate, or a quorum of the witnesses' times for it. Where those disagree, both bounds are shown.
A maker that has neither must prove that the log has no earlier certificate, with the outline of each batch up to the certified one: its body less the frames. Any other exhibit is refused, unless it says that it withholds the time.

The times and outlines lie in a preface with a length, so the parts are laid out as before. The original reproduction then passed unchanged. Since first frames have two signatures it cannot parse them, and [a copy that can](../reproductions.md) passes.

**What failed.** At first any longer chain passed as `no_later_than`, so a maker could still trade a step's time for any later one.

**What is left.** A maker can pass for one whose witnesses were down. If the next certificate came after an outage, or the witnesses that it keeps disagree, it gets true bounds in place of the time.
Such a file is byte for byte an honest maker's, so no verifier can refuse only one. Exhibits of rules 1 were made without times or outlines, and must stay valid.
With several shards it can also pass for one whose [outlines would hold values](untimed-job-has-no-exhibit.md), and `verify` then says that the time is withheld.

**Tests.** `TestAnExhibitThatIsRearrangedIsRefused`, `TestAMakerCannotTakeOutAStepsTime` and `TestAMakerCannotChooseALaterCertificate` in `audit`. `TestAMakerCannotPassOffAKnownTimeAsUnknown` is expected to fail.

**Cost.** A busy shard's exhibits grow by 216 bytes for each batch up to the end of a step's stretch. Old exhibits show "or earlier" where they had a later batch's time.

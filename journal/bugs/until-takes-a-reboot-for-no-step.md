# `restore --until` took a reboot for proof that no clock was stepped

Found by an independent test of the fix of [until-takes-an-outage-for-a-step](until-takes-an-outage-for-a-step.md), which had brought it in.

**How it showed.** All witnesses rebooted with clocks 6 s ahead. Those were put right, and later jumped again. A restore to a moment in between exited 0 without 4 s of writes.

**Cause.** A leap counted as a step only if the clocks' settings moved by its size. A reboot moves them by any amount, so its leap counted as an outage, and the fall was paired with the later jump.

**Fix.** A leap over which most settings moved by another amount has an unknown cause. If it could hide the opposite step, the restore is refused.

**Test.** The story "a reboot leaves the clocks ahead" in `TestACutAtAMomentWhateverTheClocksDo`, which failed before.

**Cost.** A reboot with right clocks leaves the same log, if they are later behind for a while by no more than it took. That story was cut rightly by luck, and now requires a refusal.

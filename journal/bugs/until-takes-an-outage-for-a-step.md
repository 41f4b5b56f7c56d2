# `restore --until` took an outage for a step of the clocks (open for log of rules 1)

Found by an independent test of the dating of batches. The last release loses those writes too.

**How it showed.** All clocks were 6 s ahead, and were put right. The moment was 3 s later, and the coordinators paused for 6 s after it. The restore exited 0 without the last 6 s of writes. With no pause it is refused.
Reading the code gave three more. An outage before clocks that are set back for good kept the bad job. And one after or before a true pair of steps had the restore refused.

**Cause.** A fall of the clocks was paired with any leap of its size, to tell whether they had been ahead or went behind. An outage is a leap too.

**Fix.** A leap counts only if the settings of most clocks that dated both sides of it moved by its size (`follow/setting.go`). Asking only whether they were stepped would take a reboot for a step.
The first case is now refused, as it is without the pause. A log that passes the moment once is cut as before, whatever its outages. No batch's date changes.

On real processes the first case is refused. With the first step inside the archive, the same pause restores exactly the writes before the moment.
A throwaway generator stepped all clocks, in turn or at once, on top of the weather's faults:

| of 1,000 logs | wrong before | now | right before | now |
|---|---|---|---|---|
| put right, then an outage | 359 | 0 | 140 | 139 |
| an outage, then set back for good | 116 | 1 | 97 | 89 |
| ahead for a while | 4 | 2 | 341 | 480 |
| behind for a while | 1 | 0 | 304 | 390 |
| outages alone | 0 | 0 | 947 | 947 |

The first row leaves out 20 logs that were cut at the start both times. In the five that I read the cut was at batch 0, which a restore refuses.
The three that stay wrong have a wrong minority on top of the step of all. Without the weather none was wrong.

**What is left.** Times of rules 1 have no settings. There a leap with a new epoch now counts as an outage, since a step replaces no leader. A stall within one epoch leaves the same bytes as a step, so no reader can tell them apart.
Refusing both would refuse each restore of old log over clocks that jumped and were put right, which is promised. So it takes the leap for a step, and says that it has.

**Tests.** Sixteen stories in `TestACutAtAMomentWhateverTheClocksDo`, which all failed before. `TestAnOutageIsNotTakenForClocksThatLeapBack` is expected to fail for the last of its three logs.

**Cost.** A step that falls into a longer stall, a reboot or the very start of the log is not shown, and the restore is refused. Some of those were right by luck.

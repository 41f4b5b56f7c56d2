# `restore --until` a moment inside a jump of all clocks (narrowed, still open)

Found by an independent test of the dating of batches. With clocks that are ahead, the last release cuts rightly at a time that `history` shows, and wrongly at the true one.

**How it showed.** All clocks were 8 s ahead for 5 s, and a bad job ran meanwhile. Given the job's time from `history`, the restore exited 0 and kept it. Given its true time, it exited 0 and dropped good writes.

**Cause.** The fix of [an old jump](until-stops-at-an-old-clock-jump.md) passes over clocks that leapt and fell back, but `history` dates the writes of that while by them. A moment there has two meanings, and nothing says which is meant.

**Change.** `follow/excursion.go` refuses a moment that lies in such a while by either clock, if anything was written in it, and names moments on both sides. So it does one that the clocks were set forward over.
A moment that is the date of just one write, to the nanosecond, was copied from a history, and is taken if right clocks dated that write. Near either end of the while it is not, since shards see a step at different times.

A throwaway generator stepped all clocks and put them right, on top of the weather's faults. Half of its moments were true times, and half as shown:

| of about 20,000 moments, under rules 2 | wrong before | now | right before | now |
|---|---|---|---|---|
| ahead for a while | 1,974 | 31 | 12,398 | 10,124 |
| behind for a while | 1,294 | 105 | 9,525 | 8,460 |
| no step of all clocks | 0 | 0 | 19,607 | 19,607 |

**Tests.** Four stories in `TestACutAtAMomentWhateverTheClocksDo`, which failed before. Five older ones had a moment with two meanings, and expected one of them. Four now require a refusal, and then the same cut from the exact time.
In the fifth two writes have the very same date, so it requires a refusal, and a twin with a longer jump requires the cut.

**Cost.** No cut can be made just before a write that wrong clocks dated, if right ones pass that time too: the other shards would choose the other passing. On real processes that was refused, and both moments that the refusal named worked.
About as many restores that were right by one reading are refused as were wrong by the other. In log of rules 1, 0.3% are refused for a minority's faults that look like such a jump.

**Still open.** A step back that falls into a stall at least as long leaves no fall in the dates, so the while is not found. In log of rules 1 a shorter stall hides the pair too. A true time in the while is then taken by the wrong clocks.
In 144 such logs, no moment as `history` shows it was cut wrongly. `TestATrueMomentAfterClocksWereSetBackInAStall` is expected to fail.
Under rules 2 the settings do show that a clock was moved there, but so does every reboot, and neither says which side was right. Refusing them all would refuse every restore after a reboot.

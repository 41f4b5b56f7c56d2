# `restore --until` exited 0 with a wrong cut when most clocks were wrong

An independent test of restores showed this limit of 0.4.0 on real processes. Two of three witnesses' clocks were 5 s fast, and `--until` dropped a write from 2 s before the time, with no warning. The third witness's right times were in the archive.

The look-up went by the majority, and noticed a step of the clocks only within a second of the time.

`follow/rivals.go` now gathers every other setting that the log shows: each witness's steady lead just before and after the time, and each step that a majority has made since the backup.
The time is looked up again under each. If one would keep other writes, `restore` refuses and lists that cut too. A lead counts once it has lasted 300 ms, which a pause cannot imitate, and only above the 500 ms that distance can explain.

`TestAMomentIsRefusedIfAnyWitnessKeepsAnotherTime` and `TestAMomentInAWhileOfWrongClocksGetsItsCutOrIsRefused` fail without the fix.

## Why it refuses, and does not choose

One clock that is 5 s slow gives the same log as two that are 5 s fast, with everything 5 s earlier. A step may begin an error or end one. The true cuts differ, so any choice is wrong in one of the two worlds.
The cost is that one wrong clock now makes `--until` a command of two steps.

The archive's own clock could break the tie, but it often shares a site's time server, and its keeper may be the provider. It would also take a new format, and help no archive that exists.

By the same argument nothing can be done if all the witnesses that gave times were wrong alike from the backup to the archive's end, or if a step forward shows no setting, as in log of 0.2.0 or across a reboot. That log is also a true log of right clocks.

## The tests

af33bad2 let twelve stories of `TestACutAtAMomentWhateverTheClocksDo` pass with a refusal that lists the true cut. They stay so, since each has such a twin. Three more join them.
One of those expected the wrong clocks' cut. The other two have one wrong clock, and so are the twins of this bug. The two stories that expect one write fewer are right: no majority had that write by the time.

That commit also turned wrong cuts that were expected to fail into tests that asserted them. Those in `stages_test.go` now demand a refusal that lists the true cut, to within the one batch by which a step's size is in doubt.
`TestACutAtAMomentWithAWrongClockAndPauses` accepted any cuts on both sides of the true one, and now needs one as exact as an answer must be. `TestACutNeedsNoLogFromBeforeTheBackup` lost a step of the clocks, which was no part of its subject.

# A caller's fast clock hides the time between its tries

**Open.** Its finder, cause and test are with [fast-caller-clock-pays-twice](bug-fast-caller-clock-pays-twice.md).

# A caller's slow clock has its jobs refused

**Open.** Its finder, cause and test are with [fast-caller-clock-pays-twice](bug-fast-caller-clock-pays-twice.md).

# A step with a clean environment outlived `run` and its guard

**Found by** an independent test. The manual had listed it as a limit.

**How it showed.** A job ran a step under `env -i`. `run` and its guard were killed together, and the step wrote about 20 times while the next holder had the lock.

**Cause.** The sweeper knew the job's processes only by a variable.

**Fix.** The guard also gives the job a random, very high soft limit on file locks (`ulimit -x`). Every child inherits it through `exec`, `setsid` and a clean environment, /proc shows it, and Linux has not enforced it since 2.4.25. The sweeper kills what has either mark.
An inner `run` gives its job another limit, so a sweeper now spares other sweepers.

**Not chosen.**

| option | against |
|---|---|
| a control group | Most users may not make one, so the fix would differ from host to host. |
| a subreaper above the guard | It is one more process between the holder and the guard, through which statuses and signals must pass. |
| an inherited descriptor | Python and many others close those in a child. |
| the limit alone | `su` may reset limits and keep the environment. |

**Test.** "and an orphan with a clean environment" in `TestSignals`.

**Cost.** Two system calls at the start.

**What is left.** A process escapes if it drops both marks, or if the hard limit was lowered and it drops the variable. Pausing both `run` and its guard still stops nothing.

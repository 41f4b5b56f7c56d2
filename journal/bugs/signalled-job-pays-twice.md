# A job that had paid and was then signalled paid again

**Found by** an independent test. [run-marks.md](../run-marks.md) had chosen the behaviour, "to keep today's retries".

**How it showed.** A `run --once` job paid and went on working. Then `run` got SIGTERM, or the job SIGKILL. The next plain `run` paid again, with status 0. Killing `run` itself, the harsher fault, was safe.

**Cause.** A first run saved the mark of a failure for every status but a lost lock. Only a repeat asked whether the job had failed by itself.

**Fix.** The guard says whether a job was cut off, and a job that was keeps its mark of a start. That is so if `run` had a signal to stop, if the command's status is from 129 to 192, or if a signal ended a process that had outlived its parent.
A signal that comes before the command has started now keeps it from starting, and the mark is cleared.

**Guessed wrongly.** A first sketch took every status above 128 for a signal. But ssh and many others fail with 255 by themselves, and those retries would have stopped. It also missed the orphan, whose status reaches `run` as 70.

At first only a signal from before the guard's start kept the command from starting, and starting the guard is most of a short run. Then `run` got SIGTERM at a random moment, 80 times for each build, and a plain run followed. Every job paid exactly once.

| the last look for a signal | second runs that gave 71 |
|---|---|
| before the guard starts | 40 |
| once the guard is ready | 11 |

**Tests.** Seven rows of `TestAJobThatMayHaveRunWaitsForAPerson`, `TestARecordedJobDoesNotStartAfterASignal` and `TestNobodyIsToldThatAStartedJobNeverRan`.

**Cost.** A job that a shutdown interrupts waits for a person, or for `--again`. So does one that exits with such a status by itself.

**What is left.** A failure that 0.6.0 has marked looks like any other, so a plain run repeats that job. If a signal goes to the program alone, and it then exits with a status below 129, `run` cannot know of it.

# A caller's fast clock hid the time between its tries

Found by reading the [fix for a caller whose clock was ahead](fast-caller-clock-pays-twice.md).

**How it showed.** A wrapper whose time of day was an hour ahead delivered a paid job again, while its agent was down for 75 s. The retry that got through paid it again.

**Cause.** The agent took the job's age from two machines' times of day.

**Fix.** `firstTriedMs`, which was never released, is gone. The caller gets a stamp of the agent's boot clock, and then measures the age on its own. The agent counts back from the stamp,
so a delay or a suspend on either side can only make the job seem older. A stamp names its process, since another's clock may have another origin.

| option | why not |
|---|---|
| An age alone. | It misses the time from measuring to reading: a blocked event loop, a caller that is suspended then, or a cut link. |
| An age, and the time of day for that gap. | A wrong clock would again refuse jobs or hide the gap. |
| One stamp for many jobs. | It would hide the time for which the agent's virtual machine has stood still since. |

**Tests.** `TestARetryKeepsItsFirstTrysWatchOnTheID`, `TestAgent/late_retry`, and "the time of day neither fails a job nor hides its age" in both languages.

**Cost.** The API has one more call, which the wrappers make before each try of a job with an id. Both must reach the same agent, so a balancer in front of several has to keep a caller with one.

# A caller's slow clock had its jobs refused

Found by an independent test of the [fix for a paused agent](paused-agent-pays-twice.md).

**How it showed.** A wrapper whose time of day was behind the agent's by the retention got `deadline_exceeded` for every job with an id, even at its first try.

**Cause, fix and cost** are those of [fast-caller-clock-hides-retries](fast-caller-clock-hides-retries.md).

**Test.** "The time of day neither fails a job nor hides its age", in Python and TypeScript.

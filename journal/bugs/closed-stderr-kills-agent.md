# A closed pipe ended the agent

Found by an independent test of the agent. The last release has it too.

**How it showed.** The reader of its log had gone after the line "ready". At its first report of evidence, after an honest outage, it died, and its callers lost their grants.

**Cause, fix, test and cost.** Those of [closed-stderr-kills-run-once](closed-stderr-kills-run-once.md).

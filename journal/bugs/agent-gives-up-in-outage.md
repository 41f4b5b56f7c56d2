# agent-gives-up-in-outage

An independent test of the agent saw calls without a timeout end after 30 s of an outage, against agent.proto. [waiters-give-up](waiters-give-up.md) has the cause, the fix and the test.

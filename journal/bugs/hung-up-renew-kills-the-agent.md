# A caller that hangs up on a `Renew` kills the agent

Found by an independent test of 0.6.0, first with 800 ordinary jobs over JSON.

**How it showed.** A gRPC or JSON caller gave up a call just as the agent answered it, and the agent panicked. All its callers lost their grants. A few hundred hang-ups were enough.

**Cause.** A renewal, and every refusal, is answered at once, and its call stayed in the state "fresh". A handler that saw its context end first then gave the call up, which starts a fresh one. So a `Renew` ran as a commit, and a refused `Apply` ran after all.

**Fix.** An answer ends its call, in the one function that all answers pass.

**Test.** `TestACallThatIsAnsweredAsItsCallerHangsUpIsNotRunAgain`.

**Cost.** None.

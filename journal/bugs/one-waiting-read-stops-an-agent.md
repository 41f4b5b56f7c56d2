# One waiting `Get` stopped every other worker behind its agent

**Found by** an independent test.

**How it showed.** A reader waited through an agent for 300 held records of 60 KB. Other keys' calls for free records timed out at that agent until the release, and their writes were unknown.

**Cause.** The ledger charges a session for the values that its waiters will get. Above 16 MiB it refused every request of that session, and an agent's callers share one. The agent cannot weigh such a call, since it does not know the values.

**Fix.** From rules 6, a request for up to 16 free records passes that charge. It is still refused for unread replies and for tickets, which are what bounds its memory. A key's allowance already had that exception.

**Test.** `TestAPeekOrAFreeRecordIsNotRefusedForItsSessionsWaiters`. `TestOverloadEndsAlikeAfterLoadingAndAfterUndo` asked for a free record to see the charge, and now asks for a held one. `TestAnAgentOverItsLimitIsNotReady` filled a session with waiting values, which its probe now passes, and so fills it with tickets.

**Cost.** It needs rules 6.

**What is left.** While the read waits, the session's wider requests still wait for room, and so do those for a record that has any ticket. To charge waiters nothing would end that, but each grant would then have to be weighed when it is due. That was not tried.

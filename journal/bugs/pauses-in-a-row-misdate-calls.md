# Pauses in a row misdated the agent's calls

Found by reading the [fix for calls that lay in a paused agent](abandoned-apply-pays-twice.md), and shown only in a unit test.

**How it showed.** An agent that stood still for 4 s in every 10 dated each call from before the first pause, so new jobs seemed ever older. And pauses of up to 3 s used up
the 10 s after a long one, so a call that had lain in the socket all along could pass for new.

**Cause.** The agent kept one date for all pauses that were under 10 s apart, and counted those 10 s whether it ran or not.

**Fix.** Each pause counts until the agent has run for 10 s after it.

**Test.** `TestACallThatIsReadJustAfterAPauseIsDatedFromBeforeIt`.

**Cost.** None.

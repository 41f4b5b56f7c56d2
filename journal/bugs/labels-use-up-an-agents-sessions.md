# Forty labelled workers used up their agent's sessions

**Found by** an independent test.

**How it showed.** The agent opened 300 sessions a second. On small nodes its key ran out of them, and it sent all workers away.

**Cause.** It has 32 labelled sessions, and closed any that had no call at that instant. The cluster counts a closed one for 11 minutes.

**Fix.** A label gives way only after a minute without a call. One whose session cannot start uses the agent's own. The forty workers now make 34 sessions.

**Test.** `TestAgent`, in "labels". It used to require that an idle label gives way at once.

**Cost.** A new label can show as the agent's for a minute.

# The TypeScript wrapper took a null id for an id

Found by an independent test of the clients.

**How it showed.** With an id of `null` from JSON, `apply` repeated a job whose agent had died, and paid it twice.

**Cause.** The wrapper asked whether the id was `undefined`. The agent takes `null` for none.

**Fix.** Only a string is an id. Python's `None` was handled, and the agent refuses an empty id.

**Test.** "a null id is none, so its job is not repeated".

**Cost.** None.

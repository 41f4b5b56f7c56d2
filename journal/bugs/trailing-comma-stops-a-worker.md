# A list of agents that worked in Go stopped the other workers

**Found by** an independent test.

**How it showed.** `LOCKLEDGER_AGENTS` with a last comma was refused by the three packages. An agent that was listed twice was refused only by Go.

**Cause.** Each language split the list by its own rule.

**Fix.** All four split at commas and white space, skip empty items, and count an address once.

**Test.** `test/streams`, `test_a_list_of_agents_may_have_empty_and_repeated_items`.

**Cost.** None.

# A worker believes a stale peek from a dishonest agent

Found by an independent test of 0.6.0.

**How it showed.** The agent peeked under a pin, and again once the pin had gone. It showed the old sight last, with hops to a still later batch, and the worker took a value from before a commit that had returned.

**Cause.** The check ordered sights by their place in the proof and by their headers' indexes. The agent chooses both.

**Fix.** The sight with the highest version counts, which is certified state. It stands if any other sight has another pin or none, since the later of the two is then no older than the call, and the highest version is at least that one's.
No check reads a header's index any more. A name that is forgotten shows 2⁶² plus its floor, which is at least its last version, so versions are compared modulo 2⁶².

**Tests.** The vectors "the old sight is shown last, in a later batch" and "the same, for a record that had no value", in all four languages.
The vector with swapped sights used to be unproved, and now shows the newer value.

**Cost.** None.

**Not taken.** Ordering by a part's number within one session. An honest agent's two peeks can be in different sessions.

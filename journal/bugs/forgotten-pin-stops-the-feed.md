# An altered client could stop the feed's readers

**Found by** reading, while fixing [the wait for a dead worker](feed-reader-waits-and-grows.md).

**How it showed.** On ledgers in a test, a client decided a transfer, had its home forget that, and kept its pin. A reader gave no further commit, for as long as the pin was held.

**Cause.** A reader waited for every decided pin that was held. The witnesses finish only transfers that a home remembers, and a home takes the client's word that it may forget.

**Fix.** After 16 pages of waiting, the reader also looks ahead in the home. An honest pin has ended before its home forgets it. So if the home has forgotten, the reader asks where the pin's log ends, and waits no further than that.
The home's writes then come alone. Whatever the pin writes later is a commit of its own, and cursors name the pin until then, so a reader that resumes gets that too.

**Cost.** One more stream while a reader waits that long. Each such transfer can still hold a reader up for some seconds.

**Test.** `TestARogueThatKeepsAForgottenPinStopsNoReaderAndHidesNoWrite`.

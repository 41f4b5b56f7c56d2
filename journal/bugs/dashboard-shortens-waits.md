# The dashboard shortens waits

**Found by** an independent test of the dashboard in a browser. After a rolling restart of the witnesses, a wait of 122 s was shown as 12. After an outage, one row had a waiter that had waited longer than its holder had held.

**Cause and fix.** There are two clocks. A witness's count begins when it starts, and the log's leaves out outages. Each cell used one of them. Both are lower bounds, so the wait and the hold now show the greater.

**Test.** `TestAWaitOutlastsItsWitnessesAndAHoldItsOutages` gives such listings to the page's template. `TestBrowserShowsRareStates` reads one in Chromium. Neither has a real restart.

**Cost.** None. "Stood still" has only a witness's count, and so can still be less than the truth.

# The dashboard overstates a wait

`TestBrowserWithLongWaitsAndQueues` failed once on a crowded machine: a waiter of 990 ms had "waited at least" 1 s.

The page took the log's own count of a ticket's seconds for a lower bound. But a ticket is dated by the last certificate in the log, which is a round old, and the count goes in eighths of a second. So it reaches each whole second a little early.
The test asks just before the first, since its waiter comes right after a refresh.

The page now takes a second off that count. Two tests of the page's text, which give it a count of 122 s, expect 2m1s in place of 2m2s. The failing test is unchanged. `locks` shows the count as it is, and does not call it a bound.

# The dashboard shows a doubtful time as exact

**Found by** an independent test of the dashboard in a browser. A time that the witnesses could only bound was shown to the millisecond.

**Cause and fix.** The timeline ignored `Entry.Latest`. A receipt, a wait and a hold are now ranges if either end is in doubt.

**Test.** `TestATimeInDoubtIsShownAsARange` gives such a history to the page's template, and `TestBrowserShowsRareStates` reads it in Chromium.

**Cost.** None.

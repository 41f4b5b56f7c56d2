# The dashboard hides a pending change

**Found by** an independent test of the dashboard in a browser. A stuck change of members lay under a green "every node is up".

**Cause and fix.** The banner shows what `status` notes, and [that knew nothing of orders](safe-to-stop-a-witness-that-is-needed.md). Its fix mended both.

**Test.** `TestBrowserShowsAStuckChangeAndASeal`.

**Cost.** None.

# The dashboard calls a seal a freeze

**Found by** an independent test of the dashboard in a browser. A sealed cluster was shown as "Frozen", though no thaw can end it.

**Cause and fix.** The banner asked only whether a shard was thawed. It now says "Sealed".

**Test.** `TestBrowserShowsAStuckChangeAndASeal`.

**Cost.** None.

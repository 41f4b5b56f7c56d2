# The dashboard denies a record whose shard is down

**Found by** an independent test of the dashboard in a browser. The search said "no such record", and could take 7 s.

**Cause and fix.** A search that failed in one shard and found nothing in the others fell back on the text as a record's name, which a healthy shard then denied. It now also shows the list of locks, which says what is left out. It waits 2 s at most, as the page's own reads do.

**Test.** `TestBrowserSearchSaysThatAShardIsLeftOut`.

**Cost.** None.

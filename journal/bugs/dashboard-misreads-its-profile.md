# The dashboard takes its own limits for the cluster's

**Found by** an independent test of the dashboard in a browser. An expired profile gave "Not serving". A confined one gave "no read is being granted" and "holds nothing".

**Cause and fix.** A refusal was taken for an outage, and the page probed records outside its prefixes. It now says "Not known" when it is refused. With prefixes it makes no probes, and says that it shows only what it may read.

**Test.** `TestBrowserSaysWhatItsProfileCannotKnow`.

**Cost.** A confined profile has no figure for latency. A probe inside its prefixes would not do, since a prefix with a tag has no name in most shards.

# A witness closed holders' links as idle

Found by an independent test of the change for [open-clients-pass-memory](open-clients-pass-memory.md), which had brought it in. No release has it.

**How it showed.** Nodes of 128 MiB had 2,240 idle clients and growing records. In a plain failover all 20 holders lost their locks. Before that change none did, and the witnesses had stayed within their memory.

**Cause.** A holder renews only with the leader, so to a witness its link is silent. Witnesses that were short of memory closed silent links, newest first, and then refused the holders' dials.

**Fix.** No link is closed for memory any more. Sparing holders would not do: a client that takes a lock later needs its witnesses too.

**Test.** The finder's script passes again. The code that closed links is gone.

**Cost.** That part of the older bug is back.

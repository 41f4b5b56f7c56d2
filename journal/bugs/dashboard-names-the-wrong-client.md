# The dashboard names the wrong client

**Found by** an independent test of the dashboard in a browser. A waiter's page had only the holder's name above the command that evicts the waiter.

**Cause and fix.** That page never named its own session's client, and now does so beside the command. A dead witness is now named while another shard is down, and a search that is too long gets a page with a way back.

**Test.** `TestBrowserNamesWhoIsEvictedAndSaysSoAfterwards` and `TestBrowserSearchSaysThatAShardIsLeftOut`.

**What is left.** Long advice scrolls on purpose, so that the tables beneath stay in place. A click or tap now opens it, as `TestBrowserShowsRareStates` checks. We did not find the clipped names.

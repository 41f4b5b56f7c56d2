# A watch kept an old value while its agent withheld one answer

**Found by** an independent test.

**How it showed.** An agent served every call but `WatchRecord`. The watch neither peeked nor raised.

**Cause.** The promised 5 s were the agent's own limit on its answer.

**Fix.** The worker waits 5 s by its own clock, and then peeks. Each peek has 5 s too. The worker leaves an agent at which calls go on failing, and after six peeks the watch raises `unavailable`.

**Test.** `test/streams`, `test_a_watch_peeks_though_its_agent_reports_nothing`.

**Cost.** On the network, a watch now raises after an outage of about 30 s, where it used to wait.

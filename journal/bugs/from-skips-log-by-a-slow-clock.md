# from-skips-log-by-a-slow-clock

Its finder, cause, fix and test are with [keep-drops-log-by-a-slow-clock](keep-drops-log-by-a-slow-clock.md).

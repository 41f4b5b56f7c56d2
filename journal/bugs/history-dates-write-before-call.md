# `history` dated a write before its call

An independent test of evidence found a write dated at the start of the outage that it had waited out, so that `--from` missed it.

**Cause.** With fewer than a majority's times, a step took log time.

**Fix.** Steps are [dated like a restore's](until-drops-earlier-write.md). One in doubt shows both ends, and is kept in every period that it may belong to.

**Test.** `TestAWriteAfterAnOutageIsNotDatedBeforeIt` in `history`.

**Cost.** None.

# `restore --until` trusted a clock that jumped, beside a distant witness

Found by an independent test of [the third rule for dating batches](until-fast-clock-and-pause.md), with `until-refuses-jump-in-a-pause`.

**How it showed.** One witness of three was 150 ms away, one was down, and the third's clock jumped 20 s ahead. A restore exited 0 without any write since the jump. In the other find, a clock that jumped during another's pause had restores refused.

**Cause.** One mark, "astray", stood for a pause, a long link and a wrong clock. The distant witness always had it, so the clock that jumped was the only one trusted.

**What failed.** Three rules in turn each passed the stories written for them, and a tester broke each within half an hour. So I first wrote a generator of weather: jumps of a minority's clocks, pauses, a distant witness,
a dead one, missing times and outages. It signs nothing, so 2,000 logs take seconds.

| rule | logs of 2,000 with a wrong date | batches in doubt |
|---|---|---|
| the third | 389 | 9% |
| the lowest time that does not run backwards | 103 | 0.6% |
| and a slow clock stays suspect for ten certificates; any gap after an outage is a doubt | 20 | 0.4% |
| and a batch with no certificate is dated after the next that has one | 9 | 0.4% |
| and only signers count, unless another majority lasts | 2 | 0.4% |

**Fix.** `follow/clocks.go` replaces the marks. A certificate's signers were not paused, and one of them has a right clock. So a certified batch takes its lowest signer's time, leaving out clocks that have run backwards or lie below a majority's.
If that witness saw a certificate before it was signed, and the signer's lead did not arise while the others ran evenly, the date is in doubt. Other batches take a time that fits between their certified neighbours.

**Test.** `TestNoWeatherGivesABatchAWrongDate`, which failed before. The earlier stories pass unchanged.

**Cost.** None measured. What is left is [until-misses-jump-in-a-stall](until-misses-jump-in-a-stall.md).

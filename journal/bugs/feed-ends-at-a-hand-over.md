# A reader of the feed that was behind got a gap at a hand-over

Found by an independent test of the change feed.

**How it showed.** A reader was 19 MB behind when all witnesses were replaced, and ended with a gap. Five running witnesses had seen those commits.

**Cause.** Word of a reader went only to seated witnesses, so newcomers kept just 8 MiB. Those that had left refused to serve, and the reader did not ask them.

**Fix.** A witness that saves changes tells each waiting newcomer to do so, with its gossip. The reader [asks those that have left](archive-leaves-log-with-old-witnesses.md) before it reports a gap.

**Tests.** `TestAWitnessSavesTheChangesWhileItWaitsForItsSeat` and `TestReadersGetWhatOnlyWitnessesThatHaveLeftHave`.

**Cost.** A newcomer writes the feed's pages before it has its seat.

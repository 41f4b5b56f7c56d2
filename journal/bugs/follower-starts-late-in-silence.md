# A follower started in one shard's outage misses another's commits

**Found by** an independent test of the change feed.

**How it showed.** `changes --follow` was started while one shard of two hung. Ten puts were then acknowledged in the healthy shard. After the outage the follower printed later commits, but not those ten, and gave no warning.

**Cause.** `changes.Now` waited for every shard's present, and then read on to a second set of presents to reach a cut, discarding the commits between. So "now" moved to the outage's end.

**Fix.** "Now" is the instant at which the call began, and no outage moves it (`moment.Past`). Each shard is asked, whenever it can be reached, where its log stood just before and just after that instant. The reader goes from the first to the second, following cites, and so ends at a cut.
Answers are kept while other shards are awaited, also across the retries of `--follow`. The agent waits out the outage, since a wrapper that asked again would start later. A witness now dates its batches by its steady clock too, in case its time of day has been set since.
This also covers a single shard, and a reader that is cut off from a shard which goes on working.

**What lost on paper.** Keeping each shard's first present is no cut: the late shard may have a transfer's pin whose decision lies after the early one's present, and that transfer would come in part. Refusing to start would end `--follow` in an outage.

**Cost.** A start takes about seven more round trips with one shard, and two or three more with several. No grant or commit pays.
A witness remembers 16,384 batches, so a reader that is cut off from a working shard for longer gets `ErrGap`. The very first reader of a busy shard [can get it sooner](first-reader-starts-late.md), since nothing keeps changes for it until it has linked.

**Tests.** `TestAReaderThatStartsInAnOutageMissesNoCommit`, `TestAClockThatWasSetBackMovesNoSaving`.

## After a restart or a change of members

**Found by** the author of that fix, and reproduced by an independent test of it.

**How it showed.** A reader was cut off while ten commits were made and three witnesses of five then restarted. It started after the ten, with no error.

**Cause.** A witness answered for any time before its start with the batch that it had started from.

**Fix.** For such a time it searches its log, beside the core, for the first batch that was seen later (`serve.BeforeStart`). A newcomer has no times of its own there, so it goes by the certificates in the batches.
If the log no longer reaches back that far, the reader gets `ErrGap`.

**What lost on paper.** Giving a gap for every time before the start would end each `--follow` that began while its shard was down.

**Cost.** About twenty reads of a batch, only for such a question. Those times count only if [no clock was set meanwhile](clock-step-moves-feed-start.md).

**Tests.** `TestAReaderThatIsCutOffUntilTheWitnessesHaveRestartedMissesNoCommit`, `TestAWitnessFindsATimeBeforeItsStartInItsLog`.

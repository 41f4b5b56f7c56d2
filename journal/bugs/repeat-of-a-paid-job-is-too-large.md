# The repeat of a paid job got `ErrTooLarge` once its records had grown

**Found by** an independent test.

**How it showed.** An `Apply` over 601 records was saved, and they then grew to 36 MB. Its repeat was told that it was too large and had written nothing. As the first job of a batch, it stopped that batch every time.

**Cause.** A shard refuses a request whose values would not fit a delivery before it looks at the ids. A request for held locks has looks beside it, but did not wait for them after that refusal.

**Fix.** An `Apply` that is refused so looks at its ids, and a request for held locks waits for its looks. A look's echo is also the proof for a worker behind an agent.

**Not chosen.** The shard could look at the ids first. That changes a batch's result, so it would have helped only once the rules have risen.

**Test.** `TestTheRepeatOfAJobWhoseRecordsHaveGrownIsToldThatItIsDone`, directly and through agents.

**Cost.** One more round after that refusal. In an agent, an `Apply` with an id and over 512 records takes a goroutine.

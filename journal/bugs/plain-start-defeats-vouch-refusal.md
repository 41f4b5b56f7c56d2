# One plain start made an old disk acceptable to `--vouch`

**Found by** an independent test of power loss. A witness was put back on a copy that ended at batch 12, and its peers had heard it beyond 400. `--vouch` was refused.
After a plain start that was stopped before it had caught up, the same word was accepted.

**Cause.** A tip that peers heard in an earlier epoch may have been undone since, so the check skipped the tips once the disk's promise was later. But an old disk takes its peers' promise as soon as it starts.

**Fix.** The disk itself says whether it undid anything. Before a truncation the witness saves, in its vote, the highest tip that it had. The word is refused if both that and the present tip rank below what a peer heard.

**Tests.** `TestPlainStartDoesNotLetAnOldDiskBeVouchedFor` fails without the fix. Its only remaining peer lags, which is the case that would have lost a write.
`TestWitnessThatStopsDuringAnUndoReturns` shows that a true word is still taken at every step of an undo.

**Cost.** A vote is 48 bytes longer once the witness has undone a batch, and the previous release cannot read such a vote.

**Dropped on paper.** Refusing when the peer has the heard tip in its own log, or has settled it. A lagging peer has neither, and it is the one whose answer matters. Comparing tips alone refuses a current disk that stopped in the middle of an undo.

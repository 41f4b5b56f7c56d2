# False cites made `restore --until` keep too much

An independent test of the tools had one worker cite batches a little ahead. Each restore kept up to a second too much, and one in five halved an honest transfer.

**Cause.** Any cite within a second of the moment was followed. Each uncovered the next, until the shards stood at that limit, where honest cites were skipped.

**Fix.** That of [until-halves-transfer](until-halves-transfer.md). Nobody knows a batch's digest before it exists, so a false cite moves nothing.

**Test.** `TestAFalseCiteMovesNoCut` in `follow`.

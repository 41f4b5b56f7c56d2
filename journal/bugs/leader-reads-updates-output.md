# A leader could run `Update`'s function on values of its choice

Found by an independent review of the manual's limits.

**How it showed.** A dishonest leader could put any bytes into a receipt, have a worker's function run on them, and read what it would write. A function that looped or allocated on such bytes hung or killed its worker.
The manual promised all the same that a coordinator cannot make a worker act on a lie.

The cause, fix, test and cost are those of [update-runs-unlocked](update-runs-unlocked.md). A client that asks for `WithEarlyCommits` still takes this risk, which is what a run before the witnesses' answer means.

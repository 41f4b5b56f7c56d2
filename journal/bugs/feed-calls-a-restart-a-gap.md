# The feed called a restart a gap

Found by an independent test of the change feed.

**How it showed.** Two of three witnesses were new, and the third restarted. A reader got `ErrGap` for a cursor that worked again seconds later.

**Cause.** The word of a majority made a gap, though one witness is enough to serve the changes.

**Fix.** A gap takes the word of every witness. Anything less is an outage, whose error names the witnesses that have not answered.

**Test.** `TestAGapTakesTheWordOfEveryWitness`.

**Cost.** While a witness is down, a true gap shows as an outage, and `--follow` waits.
The archive still accepts a gap from a majority. If it waited for a dead witness, the others would drop more log meanwhile.

# A client took its own relays' queue for a longer path

**Found by** running `TestOverloadKeepsItsGoodputAndEnds` on other seeds, once its links were thinner. Two or three of twelve served under 85% of the peak for 2 s, and the worst a quarter.

**How it showed.** Bytes by link showed one client with its links full, and the other fifteen at a tenth of theirs. The leader's links to the witnesses carried little but copies of that client's frames.

**Cause.** A client whose rounds are long greets the witnesses, since a slow answer shows a longer path and no queue. But the greeting waits behind the client's own relays.
So the one client that filled its links opened its window further. Its relays then came after the batches that left those frames out, the witnesses asked for each, and the copies made every other client's rounds long.

**Fix.** A greeting that leaves while a majority's links have a backlog shows no longer path.

| twelve seeds, worst 2 s | share of the peak |
|---|---|
| before | 28 to 220% |
| witnesses wait 20 ms before they ask for a copy (not kept) | 56 to 195% |
| **the fix** | 197 to 266% |

**Test.** `TestAClientThatFillsItsOwnLinksCrowdsOutNoOther`. All three of its seeds failed before.

**What is left.** A real link shows a backlog only once the kernel cannot send. A queue further along the path is still mistaken until then. This was not run on real thin links.

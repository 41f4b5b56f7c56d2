# A longer path was taken for a queue

Found by an independent test of outages. The simulator had shown the same as `growing-round-trip-stalls`.

**How it showed.** Two near witnesses were killed, so a round needed 80 ms more. For 10 s nearly half of 48,000 calls missed a deadline of 1 s. Calls without one waited up to 4 s.

**Cause.** The client's window closes while rounds are 55 ms longer than the shortest. It learned of a longer path only at its floor, slowly, and forgot it with each dropped request.

**Fix** (`session/sounding.go`). While long rounds keep requests waiting, the client greets the witnesses once a round. A greeting passes no leader's queue. If f+1 answers twice take longer than a whole round used to,
the window doubles and takes the latest round as its base. One quick greeting takes that back: on three shared cores, 16 clients were misled 22 to 79 times in one overload.
It also measures anew under another leader. On a path of over 55 ms, a round is long only at twice the shortest.

**What failed.** Estimating the round as two or three greetings fell short where delays vary. Greetings in quick succession took a late answer to one for the next's.
Forgetting the shortest round when the signers change was not tried: they change with every batch among equal witnesses, and not at all when every link slows.

**Test.** `TestARoundTripThatGrowsStallsNoJob`. Its longest job took 2 s or more. With eight seeds it now takes under 1 s. `TestOneQuickGreetingShowsThatThePathIsNoLonger` guards the way back. In the case that showed it, no call fails.

**Cost.** An overloaded client sends each witness one small message a round.

## It is back

An independent test of 0.6.0 found it again, as early refusals of 2 to 6% of the calls: in every run on three cores, and in one of three on twelve. 0.5.0 passes. **It is open, and no new fix has been tried.**
The refusals at the client's door came with 0.6.0, so they are the place to look. `test/known/near-witnesses-lost` shows it, and fails if a tenth of the calls is refused or a lock is lost.

# By delaying one reply, the provider lets reads pass a fee payment unrecorded

**Found by** an independent test, with unchanged programs and a proxy.

**How it showed.** The leader's replies to one worker came 250 ms late. Reads of the fee account that were made up to 250 ms after a payment got the old balance. The worker saved no record, and `Overtaken` said 0.

**Cause.** A post is sent only once its open and its pins have been answered, and its record counted from when the post was made. So did that of any leg which is asked after another.

**Fix.** `Rounds.Called` carries the call's time from leg to leg, and from one attempt at an `Apply` to the next. Records and `Overtaken` count from it.
A wait behind a holder is nobody's cheat, so it puts that time off. It is measured from the certificate of the receipt to that of the grant, by the witnesses' clocks. That first [let a late grant pass for a wait](late-grant-passes-for-a-wait.md).

No rule can prevent the overtaking itself. The post may not be sent before its pins are held, and no witness can see that a reply is late.

**Tests.** `TestNoLateReplyLetsAReadPassAWriteUnrecorded`, `TestAPostsRecordLeavesOutItsWaitBehindAHolderButNoLateGrant` and `TestASecondAttemptsRecordCountsFromTheFirst`.

**Cost.** A worker that pays a busy record now saves records under an honest leader, at most two a second, of about one round. They are true, and accuse nobody.

**What failed.** Counting from the call with no regard for waits gave a record of seconds on an honest cluster, when a payer was held for 3 s.
Starting again at each grant that had queued would cure that. But a wait of a millisecond would then hide all the delay before it, and the grant's own reply could be late for free.

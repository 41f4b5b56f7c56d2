# A leader can overtake a write whose key is short of sessions (open)

**Found by** a reading of the fixes that caused it, for [calls without room](bug-crowded-is-not-final.md) and [idle guests](bug-idle-guest-gets-unknown-outcome.md).

**How it shows.** The leader hears nothing of one client for 900 ms. A read that is made 400 ms after that client's write is answered first, and no delay record follows. With room for sessions, the read waits.

**Cause.** A new session of a key with at most a quarter of its sessions left, or a guest after a second of rest, sends an empty frame before its requests. Witnesses hold batches only for frames that write.
So the leader can hold that frame like a read: for a second after the client has sent it to the witnesses.

**Who can bring it about.** Not a coordinator alone: only a client's key opens sessions, only witnesses warn a client or state the allowance, and a guest's mark is certified.
But every key is short once all sessions together take five sevenths of [their share](../docs/operations.md#the-allowance). In a test with room for 256, one reader's key did that to a worker's that had none.
One key can do so where the share is under 350,000 sessions. A leader can also slow the log's age to a third, so that dead sessions count for three times as long.

**No fix was tried.** To hold batches for such a first frame would bring back [the blame of honest leaders](bug-session-limit-deposes-leader.md), who may have had no room for it.
To send the write with it would bring back denied calls that run, and unknown outcomes. A fix needs a refusal that is final, which is a change to the ledger's rules.

**Test.** `TestAWriteOfAKeyThatIsShortOfSessionsIsNotOvertaken`, which is expected to fail.

# A leader can overtake a write whose key is short of sessions

**Found by** a reading of the fixes that caused it, for [calls without room](crowded-is-not-final.md) and [idle guests](idle-guest-gets-unknown-outcome.md).

**How it showed.** The leader heard nothing of one client for 900 ms. A read that was made 400 ms after that client's write was answered at once, and no delay record followed. With room for sessions, the read waits.

**Cause.** A new session of a key with at most a quarter of its sessions left, or a guest after a second of rest, *knocks*: it sends an empty frame before its requests. Witnesses held batches only for frames that write.
So the leader could hold the knock, or its answer, at no cost.

**Who can bring it about.** Not a coordinator alone: only a client's key opens sessions, only witnesses warn a client or state the allowance, and a guest's mark is certified.
But every key is short once all sessions together take five sevenths of [their share](../../docs/operations.md#the-allowance).

**What is fixed.** A client gives its knock to the witnesses at once. They hold batches for it as for a write, and send the answer themselves. So a leader that delays it stalls every reply, and is replaced after a second.
A first frame that carries a write now holds batches too, unless its key had no room at all when it came.
`TestAWriteOfAKeyThatIsShortOfSessionsIsNotOvertaken` and `TestALeaderThatKeepsAKnockOrItsAnswerDelaysNoWrite` failed before.

**Cost.** Each knock is a relay to every witness and a small delivery from each. Beside a crowd at its key's limit, other reads took as long as before, in the simulator and on real nodes.

**The second fix.** The reads that wait during such a stall are ahead of the write, as for any write, but even a habit of that left no record. A leader that had no room for a first frame [must not be blamed](session-limit-deposes-leader.md), so such offers were excused altogether.
That was more than was needed. A witness closes an offer whenever it finds no room, and room comes back once a second. So an honest leader passes such a frame for one resend, about 20 ms in a second, and a habit takes a tenth of the time.
These offers now count towards the habit, and still not towards replacing the leader at once. A knock names no record, so any later request counts as overtaking it.

**Dropped on paper.** Each of these sends the write in the first round.

- A certified refusal must be remembered, or its frame could run later. That takes the room that is lacking, and to raise the key's floor instead gives other clients' first `Apply` an unknown outcome.
- Spare room for first frames with requests is room that one key can take from all others.
- Neither helps a guest. Nothing tells its frame that never ran from one that ran before the session was forgotten, and a new session after each rest would take several times the room.

**Test.** `TestAHabitOfOvertakingFirstWritesIsRecorded`.

# An idle guest's next `Apply` had an unknown outcome

**Found by** a reading of [the fix that brought guests](dead-sessions-lock-out-key.md), which had it among its costs.

**How it showed.** A client started beside its key's dead sessions, over the limit, and rested for 3.5 s. Its next `Apply` gave `ErrUnknownOutcome`, with no fault anywhere.

**Cause.** The ledger forgets a silent guest early, and its client did not know that it was one. A refusal cannot tell a frame that never ran from one that ran before the session was forgotten.

**Fix.** A guest's first part has the outcome "not open" for operation 0. After a second of rest such a client sends an empty frame, and its requests only once that is answered. If it is refused, they go on in a new session.
A client of the first release would not heed the warning, so it is never a guest: its session is kept for ten minutes, as it was then.

**Tests.** `TestAnIdleGuestsNextApplyHasAKnownOutcome` tries rests of up to 7 s, and fails without the fix. `TestAClientOfTheFirstReleaseIsNeverAGuest`.

**Cost.** After a rest a guest's call takes one more round, or 300 ms more if it was forgotten. Other clients pay nothing. A crash loop of old clients can use up its key's sessions, as in the first release.

**Dropped on paper.** Having every client look first needs no warning, but doubles the time of each rare caller's `Apply`. A refusal that says "this frame never ran" would rest on batches that can still be undone, and could pay a job twice.

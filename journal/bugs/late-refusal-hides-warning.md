# A forgotten guest's next `Apply` had an unknown outcome

**Found by** a crowd of real clients at their key's limit, while [knocks](crowded-write-is-overtaken.md) were tried. The last release has no guests.

**How it showed.** With no fault, 42 of 1,656 calls that were not their client's first ended with `ErrUnknownOutcome`.

**Cause.** A forgotten guest starts a new session once f+1 witnesses have refused the old one. It took another witness's late refusal for its greeting, which alone [warns](crowded-is-not-final.md) a key that is short of sessions.
So the `Apply` left in the first frame, and waited for room until the batch that it cited was too old.

**Fix.** A refusal is no greeting, and a witness's other answers to an overdue client carry the warning. The same crowd then had no unknown outcome.

**Test.** `TestAForgottenGuestsNextSessionIsWarned`, which fails without the fix.

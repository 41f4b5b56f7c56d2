# Later calls passed waiters

Found by an independent review of what the journal and the manual admitted.

**How it showed.** After slow rounds, a busy client held back calls whose deadline was near, and later calls passed them. Python and TypeScript calls beyond their share of [open files](../../docs/wrappers.md#processes) waited in no fixed order.

**Cause.** A full window set aside the calls that its recent rounds said could not finish, and sent them later if it had room. In the wrappers, each waiting call asked for a file after random pauses.

**Fix.** Nothing is set aside: a call is sent in its turn, or [refused](overload-collapse.md#refusing-calls). In the wrappers a call waits for each earlier one that it conflicts with.
It lends those its share of the files, or a holder's read could wait behind an `acquire` that has no room until the holder ends.

**Tests.** `TestACallWithANearDeadlineKeepsItsTurnAfterSlowRounds`, `TestAnOverloadedClientRefusesCallsAndKeepsTheRestInOrder`, and "calls that wait for a file keep their order" in each wrapper. The first and the last two failed before.

**Cost.** A refused call might have found room before its deadline. Wrappers' calls that get their files at one moment still travel on separate connections, and can arrive in any order.

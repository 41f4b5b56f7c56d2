# A released client's denied call could keep its lock

Found by an independent test of the [fix for calls without room](crowded-is-not-final.md), which has the cause, the fix and the tests.

At a key's limit of sessions, about 0.4% of the denied calls of a client of the last release kept their lock. The fix is in the client, so the changelog tells such a key to upgrade.

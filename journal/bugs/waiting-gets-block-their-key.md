# A few waiting Gets blocked all their key's requests

Found by reading, in an independent test of the clients' record.

**How it showed.** In the ledger, with the allowance of a small node, some fifteen `Get`s of 4,096 records waited behind one lock. Every further request of their key then had to wait for room,
even that lock's holder's for a free record. So a holder that reads before it commits never ended. The first release served it.

**Cause.** The allowance refused all requests of a key that had its share, whatever had taken that. Small requests were let through only for other keys.

**Fix.** A request for up to 16 records that have no tickets is taken until the key has fourteen times what it leaves free, in place of seven, not counting one large request.
Without that exception the test still failed, since the last `Get` had passed both marks. The small request cannot add a waiter, nor join readers ahead of a write that waits for room.

**Test.** `TestAKeyWhoseWaitersFillItsShareIsStillGivenFreeRecords`.

**Cost.** Such a key can leave the others a fifteenth of the share, where it left an eighth, and up to 4 MiB less. Their small requests go on as before. Its requests for records that have tickets still wait for room.

# barred-waiter-is-granted

**Found by** an independent test of operating. An evicted session, or a revoked key, was still granted the lock that it was waiting for.

**Cause.** The orders only set a flag, and nothing looked at it when a queue moved.

**Fix.** Under rules 2 the order itself denies all that the barred sessions wait for, so those behind move up at once. The tickets end with `expired` entries. A silent release would not do: a released client would answer the refusal with a `Release`, and each `NotOpen` with another.

**Tests.** `TestABarredWaiterIsDeniedAndTheNextIsGranted`, and the reference ledger, which runs under both rules.

**Cost.** The history shows such a ticket as expired, and a released client reports `ErrLost` for it.

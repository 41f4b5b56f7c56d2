# Behind a long hold, a repeat is never told that its job is paid (open)

Found by reading, beside the [same bug across shards](bug-blocked-call-never-looks-at-its-id.md), and then reproduced on a local cluster.

**How it shows.** With one shard and a retention of 20 s, a job was paid, and its record was then held for 100 s. The job was delivered again at once, and tried again a second after each failure.
No `Apply` with a deadline of 3 s or 15 s was told that the id was spent, nor was any `Acquire` with 3 s. In each run the try that met the release paid again. An `Acquire` with 15 s was told after 10 s.

**Cause.** Within one shard a call learns of its id with its grant. An `Acquire` or `Update` also looks at it, but first after 10 s. An `Apply` that waits never does.
The try that pays comes after the retention, but only because those within it had no answer.

**No fix was tried.** An `Acquire` could look at once, as it does across shards, for one more operation in every call with an id. An `Apply` would have to tell its own commit from an earlier one in a look's answer,
and withdraw a job that may be running. Or the ledger could answer a spent id before it queues the request, which changes what a batch does.

**Test.** `TestARepeatBehindAHoldIsToldThatItsJobIsPaid`, which is expected to fail. It stops at the missing answer, and does not wait for the id to lapse.

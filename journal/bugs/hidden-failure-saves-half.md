# A job whose `Set` was refused was committed all the same

Found by an independent test of the Go client.

**How it showed.** A transfer debited its payer, and then set a payee that it held shared, or not at all. That `Set` panicked, and the program recovered, as a pool of workers does. `Update` and `Commit` saved the debit alone, with the job's id.

**Cause.** The panic left no mark on the grant, so the commit knew nothing of a step that the client itself had refused.

**Fix.** Every such panic goes through `Grant.refuse`, which spoils the grant first. That includes reads, since a step that fails at `Value` never reaches its `Set`.
`Commit`, `MarkDone` and `Update` then give `ErrInvalid`. `Release` and `MarkFailed` still work.

**Tests.** `TestAJobWithARefusedStepIsNotSaved`, and the deed "hide a failure" in the tests of early commits.

**Cost.** None.

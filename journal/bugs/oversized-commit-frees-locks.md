# The agent freed the locks on a `Commit` that was just too large

Found by an independent test of the connectors.

**How it showed.** A commit of exactly 1 MiB under an id got `resource_exhausted`, which keeps the grant. Another caller then got the record with 53 s of `validMs` left.

**Cause.** The agent checks a commit before it gives the writes to the Go client, and left out the 12 bytes that an id takes. The client's own check then refused it,
when the hold had already gone.

**Fix.** A hold knows how many bytes its commit may have. Keeping the hold after the client's refusal was the other way, but a `Set` cannot be taken back, so the caller's
smaller commit would have carried the refused writes with it.

**Test.** `TestAgent/oversized_by_its_id` tries both sides of the limit, and failed before.

**Cost.** None.

# The wrappers' `update` repeated a job that had committed

Found by an independent test of the connectors.

**How it showed.** A job called `grant.commit()` itself, as it must under `acquire`. One payment was posted 510 times, and then `update` raised `not_found`.

**Cause.** `update` committed again, the agent no longer knew the grant, and `not_found` is on the list of errors after which nothing is written.
That holds only of a grant's first `Commit`. A job that released its grant to back out was run again in the same way.

**Fix.** A grant remembers a commit that is or may be saved, and a second call has the same outcome without asking the agent. That includes one that is
still on its way, as when a TypeScript job forgets to await it, and one that a `KeyboardInterrupt` cut short. After a job's own `release`, `update` raises
`not_found` once. It does not return normally, because a `with grant:` in a job would then read as a saved write.

Taking `not_found` off the list would have been shorter. But then a restart of the agent fails jobs that are safe to run again, and the error still
says "not written" of a payment that was made.

**Tests.** "A job that ends its own grant is not run again", in both languages. Both failed before.

**Cost.** None.

# A confined `export` waits for ever for the `run` around it

**Found by** an independent test of the clients and connectors. **It is open.**

**Promise.** The manual says only that the program of `run` cannot write the record. `get`, `put`, `add` and `import` refuse to wait for it.

**How it shows.** With a confined key, `run bank/books -- export --prefix bank/` never ended if `bank/books` had a value, and so kept its lock. With a key that is not confined, it ends at once.

**Cause.** A confined export reads its records under shared locks, and does not call `enclosed` first. [`import` had the same bug](import-waits-for-own-run.md).

**Test.** `test/known/confined-export-waits-for-own-run`.

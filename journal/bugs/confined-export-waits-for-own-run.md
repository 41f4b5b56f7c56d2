# A confined `export` waits for ever for the `run` around it

**Found by** an independent test of the clients and connectors.

**Promise.** The manual says only that the program of `run` cannot write the record. `get`, `put`, `add` and `import` refuse to wait for it.

**How it shows.** With a confined key, `run bank/books -- export --prefix bank/` never ended if `bank/books` had a value, and so kept its lock. With a key that is not confined, it ends at once.

**Cause.** A confined export reads its records under shared locks, and does not call `enclosed` first. [`import` had the same bug](import-waits-for-own-run.md).

**Fix.** The export reads a record that an enclosing `run` holds by itself, and without waiting. Under `run --shared` that succeeds, as it did before, unless a writer waits. Otherwise the export ends with the message that `get` gives.

The same mistake was in the wait for a freeze, which cannot be complete while that `run` holds a lock. That wait now ends with the same message, if the key may read the record.

**Test.** `TestScripts/export-in-run`.

**Cost.** The export is refused, and does not succeed, since a confined key has no way to read a record but under its lock.

# A balance from a pipe could not be added to, and a dash replaced it

**Found by** trying the commands as a new user would.

**How it showed.** After `echo 100 | lockledger put a`, `add` refused the value. `echo 100 | lockledger put b -` stored a dash, and exited with 0. The help printed a curly quote for an empty value.

**Cause.** `Add` took only bare digits. `put` had no meaning for a dash, which `import` and `verify` read as standard input. The help's formatter turns two apostrophes into one quote.

**Fix.** `put NAME -` reads standard input. From rules 5 a number may have one final LF or CRLF. Trimming in `put` was not an option, since a value may be a file whose last byte matters.
Package `job` reads numbers for nodes and callers alike, so a job across shards gets the same answer. Only the ledger marks a value as read by earlier rules, since callers never meet those. Neither verifier computes a sum.

**Test.** `TestANumberMayHaveOneLineEndFromRules5`, under rules 4 and 5, and `piped.txtar`.

**Cost.** A dash as a value must now be piped in: `printf - | lockledger put NAME`.

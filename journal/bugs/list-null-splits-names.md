# `list --null` gave a name outside its prefix

Found by an independent test of the connectors.

**How it showed.** A worker had written `tmp/job7`, a zero byte and `acct/1` as one name. The help's pipeline, given `delete` to clear `tmp/`, deleted the account.

**Cause.** Only a name's first byte may not be zero, and `--null` printed the rest as they were.

**Fix.** Such a name is left out and reported, the others are printed, and the status is 1. There is nothing right to print: no argument of a command can hold a zero byte, and a quoted form
would be the true name of another record. Plain `list` shows it.

**Test.** `values.txtar`, which failed before.

**Cost.** None.

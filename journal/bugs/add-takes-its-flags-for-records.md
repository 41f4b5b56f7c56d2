# `add` took its own flags for records

Found by an independent test of the commands.

**How it showed.** `add -- acct/1 -60 acct/2 60 --at-least 0 --once 4711` exited with 0. It made two records named after the flags, and a repeat paid again and overdrew the account.

**Cause.** After `--` every word is an argument, and a flag with a number looks just like a pair.

**Fix.** `add` refuses a record that has the name of one of its flags, with status 2. `run` has the same check for its command's words. Taking the word for the flag would be wrong too, for a script that gives `--` because its names come from elsewhere.

**Test.** `add_flags.txtar`, in `TestScripts`.

**Cost.** `add` cannot change a record with such a name. `put` and the clients can.

# A profile's cluster file stays old for good

**Found by** an independent test of the operator's tools, which interrupted `members submit` at random moments under load.

**How it showed.** A second `submit` said that the change had taken effect, and to take the profile's `cluster.json` to the owner. That file was still the version before, so `members record` recorded nothing, and the owner could sign no further change. Given as `restore --cluster`, it brought back a removed witness and the old retention. Renewing the operator between `submit` and `record` did the same every time.

**Cause.** [An earlier fix](renewal-rolls-back-cluster-file.md) lets `learned.json` count in place of an older `cluster.json`. A process that starts from it has nothing to learn, and so never saved again. A kill between the two writes leaves the same state as a renewal.

**Fix.** Loading a client's profile puts the learned file back as `cluster.json`. So any command mends it, and `submit` always leaves the file that it names.

**Test.** `TestAnOlderClusterFileTakesNoProfileBack`.

**Cost.** One save in the first process that finds the old file.

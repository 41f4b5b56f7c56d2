# The manual's program reported two reversals, and made one

An independent test of the manual found this. A job had been paid twice under one id, which had been forgotten in between. The program in docs/changes.md named each reversal after the id alone, and took the second's `ErrAlreadyCommitted` for its own earlier run.

A reversal's id now also has a hash of the name and version of the commit's first write. A cursor would not do, since it differs between readers. The id starts with the job's own, so a confined key may use it.

`TestTheManualsProgramReversesEachCommitOnce` builds the program from the manual, against a stand-in that forgets ids between runs. It fails without the hash, and without the skipping of earlier reversals.
A first version used a real cluster, which takes over a minute to forget an id.

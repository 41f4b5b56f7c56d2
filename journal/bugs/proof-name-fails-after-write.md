# `--proof` failed on its file's name only after the write

Found by an independent test of the commands.

**How it showed.** With a name of 250 bytes, or in a directory that cannot be read, `add` wrote and then exited 74 without its proof.

**Cause.** The check beforehand made a plain file, while saving goes through a longer temporary name and syncs the directory.

**Fix.** The check takes the same steps, so the refusal comes before anything is written.

**Test.** `TestAProofsNameThatPassesTheCheckCanBeSaved`, which failed before.

**Cost.** A proof's name is limited to about 235 bytes, as a backup's is.

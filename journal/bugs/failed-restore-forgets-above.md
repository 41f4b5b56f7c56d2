# After a mistyped restore, tokens went down

Found by an independent test of backups.

**How it showed.** A new owner's directory rightly demanded `--above`. One `restore --above 2` failed on two nodes with one address. The next, without the flag, signed incarnation 1, and a token fell from 2^49 to 2^48.

**Cause.** The failed command had already saved the backup's cluster file in the directory, and any such file was taken as proof that the directory had counted every restore. `--above` was saved only
through the new cluster's file, which came later.

**Fix.** The new file is checked before anything is changed. Then the number is saved in a file of its own, before the cluster that makes the directory trusted, for `--local` too. Saving the new cluster first
would also keep the number, but a kill between the two would leave a directory that "owns another cluster" and refuses the backup.

**Test.** `owner.txtar`, which failed before. It has a typing error, and a directory as a kill between the two files leaves it.

**Cost.** None.

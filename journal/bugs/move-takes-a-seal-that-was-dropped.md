# A move took a seal that the old cluster then dropped

An independent test of restores found this. One witness alone stored a seal, and the leader died. `backup` said that the cluster was sealed, and `restore --move` took it. The next epoch dropped the seal, and the old cluster took writes again.

`backup` [now refuses such a tail](export-has-a-dropped-write.md). But a salvage or a backup of 0.4.0 may have one. So a backup that is read counts as frozen or sealed only if it has a certificate for that, or its vouchers show that the next epoch must keep its end.

`TestABackupIsSealedOnlyIfNoLeaderCanDropTheSeal` fails without the fix.

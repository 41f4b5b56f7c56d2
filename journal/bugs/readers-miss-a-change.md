# A change of members breaks a history, audit or claim that is under way

**Found by** an independent test of the operator's tools, which ran these commands during changes of members under load.

**How it showed.** A command was still replaying its archive when the witnesses were replaced. It then failed with "no witness answers" or "it needs another version of the cluster file". With only most witnesses replaced, `history` exited with 0 and said that the healthy shard had no leader. A claim could be saved without the witnesses' last statements and log.

**Cause.** Each command learned the cluster file once, as it began. The reader of the witnesses' log follows a change by itself, but the question of where that log ends went to the old witnesses. Batches that the archive had saved meanwhile, and the finished exhibit or claim, were checked against the old file.

**Fix.** `Horizon` asks again if the shard has handed over. `history`, `audit --job` and `claim` start again if they meet a file that has since taken effect, as `backup` does. Offline they still go only by the file that they were given.

**Test.** `TestReadersGoOnAcrossAChangeThatComesWhileTheyRun`. A named pipe in the archive holds each command until the change is over.

**Cost.** One more round trip for each shard that is read. A command that starts again repeats its replay.

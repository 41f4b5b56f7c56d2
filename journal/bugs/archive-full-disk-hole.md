# A full disk left a hidden hole in the archive

Found by an independent test of backups.

**How it showed.** The archive's disk filled and it exited. After a restart its index claimed a file that did not exist, so that log was never fetched again and no gap was reported. It took a race between shards: 7 archives of 20.

**Cause.** A file that could not be saved was dropped, but the writer's tip stayed at its end. If another shard had failed first, the error was taken for a request to stop, and the last
small file and the index were written from that tip.

**Fix.** A writer that has lost a file refuses everything from then on, and its error is the command's. The next start goes on from the index. Setting the tip back would also do, but then every caller would have to begin its reading again.

An archive that already has such a hole still fails `verify`, which names the missing file.

**Test.** `TestAFileThatFailsLeavesNoHole`, which failed before.

**Cost.** None.

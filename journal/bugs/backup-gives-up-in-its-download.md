# A backup did not outwait an outage that came during its download

Found by an independent test of the operator's tools.

**How it showed.** All witnesses were killed for 2 s while `backup` read a checkpoint. It failed at once, though the manual promises to wait 30 s. It wrote no file.

**Cause.** Only the steps that ask for vouchers waited. The download made two rounds of the witnesses, without a pause.

**Fix.** If witnesses do not answer, the download waits as the other steps do, and starts again. It does so three times at most, so that witnesses which vouch but give no checkpoint still end it.
A failure of the backup's own disk is not retried. `export` shares the code.

**Test.** `TestACutOutwaitsAnOutageInItsDownload`, which failed before.

**Cost.** None.

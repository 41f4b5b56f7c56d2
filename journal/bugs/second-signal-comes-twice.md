# The second of two close signals reached the command twice

Found by an independent test of the [fix for signals under systemd](signal-twice-under-systemd.md).

**How it showed.** SIGTERM went to every process of a `run`, and SIGHUP 3 to 12 ms later. The command got SIGHUP twice in 7 of 60 runs.

**Cause.** There were two. The guard killed its bystander as soon as that had a signal, so a second one could miss it. And `run` asked its sentinel once for a batch of signals:
one that joined the batch later had not had its 10 ms, and one that only the sentinel had had so far was forgotten.

**Fix.** The old bystander stays for a second beside the new one. `run` asks again for each signal that joins, and remembers the sentinel's answer for a second. None of 120 runs then had a second copy.

**Tests.** `TestSignals`, "the second of two to the service" and "a signal that another overtakes".

**Cost.** A signal that others follow closely is passed on up to 160 ms later.

# A Java job was never told of its lost lock while its profile's volume hung

**Found by** an independent test.

**How it showed.** The holder's machine was cut off, with its profile on a network volume. Ten seconds after the lock had passed on, `whenLost()` had not completed.

**Cause.** The one timer thread that renews grants and reports losses also looked at `cert.pem` each second. Python and TypeScript did that on their event loops, where they also read the certificate for each dial, and saved hand-overs and evidence.

**Fix.** In all three, the certificate is read apart, one read at a time, and a dial uses the last that could be read. Files are saved apart too, and a call waits 5 s for that at most. Only making the client reads the profile on the caller's thread.

**Test.** `test/streams`, `test_a_profile_that_cannot_be_read_stops_no_dial`, which puts a named pipe in the certificate's place. A hanging `stat` needs a mount, and so root.

**Cost.** A thread for each Java client. Python starts a brief one twice a second for each stream. TypeScript and Java can dial with the old certificate for half a second after a renewal.

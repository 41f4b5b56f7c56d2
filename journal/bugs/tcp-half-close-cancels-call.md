# On TCP, the agent cancelled a caller that shut its sending side

This was left of [half-close-fails-get](half-close-fails-get.md). The last release has it too.

**How it showed.** A call that was sent as by `nc -N` got `canceled`.

**Cause.** TCP gives the same FIN for a caller that has died and for one that still reads, and a caller that dies later sends no second FIN.

**Fix.** The agent serves only loopback, so it asks the kernel whether a process still has the caller's socket open, and asks again until the call ends. In any doubt it cancels, as before.
A forwarder keeps its socket open for a dead caller, until it fails to deliver. So the agent also sends `HTTP/1.`, with which every reply begins, a byte at a time over 1.3 s.

Sending alone would miss a caller that dies after those seven bytes. Interim replies do not exist in HTTP/1.0, and forwarders drop urgent data.

**Test.** `TestHalfCloseOnTCP`. Four half-closed callers get their answers, and four that go away leave the queue, two of them behind a forwarder.

**Cost.** One question to the kernel for each hang-up. A dead caller behind a forwarder leaves some 70 ms later than before, and one that had half-closed within 320 ms.
One that half-closes behind a forwarder and dies over a second later is not noticed, as on the Unix socket, and its grant ends after its `holdMs`. On macOS a half-close is still a hang-up.

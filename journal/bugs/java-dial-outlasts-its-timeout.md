# A server with no key held a Java worker past its timeout

**Found by** an independent test.

**How it showed.** A peer sent the start of a handshake, one byte a second. A read with a timeout of 5 s never returned, and never tried the healthy agent.

**Cause.** The socket's timeout bounds each read and not the handshake. The dial ran on one caller's thread, under a lock for which all others waited, and with that caller's deadline.

**Fix.** A dial has its own thread, and callers wait for it until their own deadlines. The look-up, the connection and the handshake have 3 s in all, and then the socket is closed. It tries each address of a name.

**Test.** `testAHandshakeThatNeverEndsIsLeft`.

**Cost.** Two brief threads for each dial.

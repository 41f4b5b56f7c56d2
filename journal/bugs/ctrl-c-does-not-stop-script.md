# Ctrl-C often did not stop a script of payments

Found by an independent test of the connectors.

**How it showed.** A waiting `add` answered Ctrl-C with status 74, and bash went on to the remaining payments. A command that got the signal while closing exited 0, with the same effect.

**Cause.** bash stops only if its child died of SIGINT, and a command raised it again only when it had no status of its own to give.

**Fix.** After SIGINT a command prints its outcome and dies by the signal, whatever its status. There are two exceptions. A server has been asked to stop, and exits 0.
And if `run`'s command went on after the signal, as an interactive one does, its status is its answer; the guard reports that.

SIGTERM and SIGHUP still leave a sent write its 0 or 74. The promise to end by the signal and the promise of those statuses cannot both be kept, and a script that kills its `add` and reads
143 as "not written" would pay twice. No shell goes by how a child took those two signals.

**Test.** `TestSignals`, "Ctrl-C ends a loop, adding", which failed before.

**Cost.** After SIGINT, only the message says whether the write is saved.

# A gateway ended by SIGINT, and not with status 0

**Found by** a comparison of the manual with the program.

**How it showed.** After Ctrl-C a gateway tidied up and then died by the signal. The manual says that a server exits with 0.

**Cause.** The list of servers in `internal/cli/signals.go` lacked `gateway`.

**Fix.** It is on the list. That costs nothing.

**Test.** `gateway-interrupt.txtar` in `TestScripts`, which fails without the fix.

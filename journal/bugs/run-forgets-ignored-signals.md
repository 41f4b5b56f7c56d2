# The program of `run` does not inherit most ignored signals

**Found by** reading the code. **It is open.**

**How it shows.** After `trap '' TERM`, a program that `run` starts is ended by SIGTERM, though one that the script starts itself is not. Only SIGHUP and SIGINT, and the signals of job control, stay ignored. The job fails with the signal's status, and its id stays free.

**Cause.** Go's runtime sets its handlers in `initsig`, before any of our code runs. It keeps the earlier ones in a private table, and `signal.Ignored` knows only of those that it has left alone. `exec` then resets each caught signal to its default.

**Why there is no fix yet.** No way to learn the earlier state fits a static Go program:

- A C constructor was tried in a small program. It saw the ignored SIGTERM, where `signal.Ignored` did not. But it needs cgo, and releases are static builds without it, for each system from one machine.
- The linker refuses a `go:linkname` of the runtime's private table.
- The parent's entry in `/proc` is no guide. An interactive shell ignores SIGTERM and SIGQUIT, and its children must not.

**Test.** `test/known/run-forgets-ignored-signals`.

# A closed pipe ended `run --once` before it had recorded a success

Found by an independent test of the commands. The last release has it too.

**How it showed.** The reader of `run`'s messages had gone, and all nodes were down for 8 s as the job ended. `run` died of its own note that it was waiting, and six of six jobs ran again.

**Cause.** Go ends a program by SIGPIPE when a write to its standard output or error meets a closed pipe. Only nodes, and writers after their write, guarded against that.

**Fix.** `run`, the writers and all servers catch the signal from their start. They do not ignore it, since `run`'s command would inherit that. Commands such as `list` still end quietly before `head`.

**Test.** `TestAReaderThatHasGoneEndsNeitherRunNorTheAgent`, which failed before for both.

**Cost.** A server no longer ends with the reader of its output.

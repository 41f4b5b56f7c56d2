# A worker's waiting reads keep its holder from reading

**Found by** an independent test of the wrappers, after [a like case](wrapper-holder-read-deadlocks.md) was fixed.

**How it shows.** A Python worker holds `hot`. Half of its open files go to calls of `get` for `hot` and `rate`, which wait. The holder's own read of `rate` gets no socket, though the manual leaves an eighth of the files to holders and their jobs. So it is with calls for many different records, once they have seven eighths of the files. By the code, TypeScript does the same.

**Cause.** A wrapper knows neither which calls are a job's, nor which record a call waits for. A job's read has the share of any other.

**One fix was tried,** in Python, and not kept. A read was held to half of the files only if it named every record of some open call, and got five eighths if it named fewer. With 64 files and 64 waiting reads:

| each waiter reads | before | with it |
|---|---|---|
| `hot` and `rate` | stuck | answered |
| those, and a record of its own | stuck | stuck |
| a held record of its own | stuck | stuck |

No rule that goes by the calls' names alone can mend the last: its waiters look like the holder's read, and come first.

Three more were weighed. A wrapper could leave out the calls that conflict with its own grants, but not those that took their files before the grant came, or that wait through another worker.
Marking the calls that `update`'s function makes would miss its threads, and every job under `acquire`. Letting a read with no room ask for a moment on a spare socket would cover all, but it would lose its place each time, and hundreds would take turns at it.

**Fix.** A call no longer takes a file: [all share one stream](../packages-on-the-stream.md). The shares and the lines of calls are deleted.

**Tests.** `test_a_holder_can_read_a_record_that_its_waiting_reads_name`, and a like one in TypeScript. The case in `test/known` showed the bug before, passed afterwards, and is gone.

# A child that C code forks keeps a dead worker's locks

Found by an independent review of what the journal and the manual admitted. **It is open over TCP.**

**How it showed.** A Python worker took a lock, called C's `fork` and was killed. The lock was still held 5 s later. With `os.fork` it was free.

**Cause.** The agent cuts a long hold short when its `Watch` hangs up. The child has a copy of that connection, and C's `fork` runs none of Python's hooks.

**Fix.** On a Unix socket the kernel says which process connected. Once a second, a `Watch` looks whether that has ended, and if so cuts the hold as a hang-up does. That serves callers in any language.
It is safe even if the child was meant to go on, since the cut keeps what was promised and the `Watch` stays open.

An independent test of that fix found that it also cut the holds of a live daemon, whose parent had opened the connection and exited. One that paused for longer than `validMs` lost a grant that it had taken itself.
So only the death of the process that took the grant now counts, and only if it was alive at the grant.

**Test.** `test_nor_does_a_child_that_c_code_has_forked`, with a parent that has been reaped and one that has not, and `TestADaemonKeepsItsHoldsThoughItsParentOpenedItsConnection`.

**Cost.** Four system calls for each grant, and as many a second for each `Watch` that lasts so long. A child that goes on with its dead parent's grant and `Watch` must renew within `validMs`, whatever its `holdMs`.

**What is open.** TCP names no process, and nor does a Unix socket if the caller is outside the agent's PID namespace. The look also needs Linux 5.3. These were weighed for the rest, and not built:

| option | why not |
|---|---|
| The wrapper sends its process id | In another container that number is another process, or none. A live worker would lose its long hold. |
| The agent searches `/proc` for the socket | It would find the child too, and sees no other user's files. |
| `pthread_atfork` through `ctypes` | The handler needs the interpreter's lock, which a thread that was not copied may hold. The child would hang. |

[forked-child-keeps-locks](../../test/known/forked-child-keeps-locks) now shows it over TCP.

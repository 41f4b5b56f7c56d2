# `run --once` records a job whose filter has failed

Found by an independent test of `run`. **It is open.**

**How it shows.** A bash script sends a loop's output to `> >(sort -o report)`, and `sort` fails. If the script ends first, `run` adopts `sort` and exits with 70. If the script lasts longer, `run` exits with 0 and records the id.

**Cause.** bash reaps the filter, drops its status, and itself ends with 0.

**Why there is no fix.** Only tracing could show `run` that status, and it would not say what the status means. To the kernel this script is one that has started a child, collected a status of 2 and gone on.
So is a correct script that runs `sort file || fallback`, or a `grep` with no match. The difference lies in bash's memory alone. Failing both would mean that such correct jobs are never recorded, and so are run again on every host.

Knowing that the child was a filter would not help. We traced this script, and one that adds `wait $! || true` because its filter is optional. Their waits, statuses and exits were the same, line for line, since bash had reaped the filter before either asked.

Since bash remembers the status, `run` could also ask it, by an exit trap that `BASH_ENV` installs. We tried one that exits with the status of `wait $!`, under bash 5.2. Each of these scripts exits with 0 without it:

| script | should | with the trap |
|---|---|---|
| its `> >(sort)` fails | fail | 2 |
| the same, and a second filter succeeds later | fail | 0 |
| the same, with an exit trap of its own | fail | 0 |
| its filter is optional: `wait $! \|\| true` | pass | 2 |
| `> >(grep ERROR >errors)` finds no error | pass | 1 |
| it reads `< <(grep ...)`, which finds nothing | pass | 1 |

So it catches one of three failures, and fails three correct jobs, which would then run again. The fifth has the very shape of the first, so not even a parser of bash could tell them apart.

Only the script can say that its filter matters, by `wait $!` after it. The manual shows that.

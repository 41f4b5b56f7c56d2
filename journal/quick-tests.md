# A quick `go test`

**The problem.** `go test ./...` should take under five minutes on four cores. It had grown to over 3,500 s of processor time: about 2,000 in the simulator's and the ledger's tests, over 1,000 in `e2e`, and 350 in the commands'. On four crowded cores `e2e` passed Go's limit of ten minutes.

## How to ask for the rest

| option | why not, or why |
|---|---|
| `-short` | The plain command would stay slow. |
| A flag of our own | `go test ./... -flag` fails in each package that does not define it. |
| A build tag or a variable | Whoever names a test with `-run` would silently get none. |
| Leave out whole packages | The plain command would have no simulator and no real cluster. |
| **A lengthy test runs if any `-run` is given** | Chosen. Naming one runs it, and `-run .` runs all. CI sets that in `GOFLAGS`, so no step can forget it. |

We marked the tests that took over about 2.5 s of processor time alone, or over about 5 s beside others. That is a fifth of all, and most of `e2e`.

| marked | without root, on four cores of a crowded machine | processor time |
|---|---|---|
| the simulator, the ledger and the client | stopped after 11 minutes | over 1,650 s by then |
| `e2e` and the commands too | 421 s | 1,290 s |
| the tools too | **213 s** | 660 s |

Each is one run, with the packages compiled. Compiling them from an empty cache takes 143 s more. No test failed in the last two runs.
The lengthy tests of the commands and the tools, and most of `e2e`'s, passed without root before they were marked. The others have not been run so.

## What did not shorten CI

The race detector makes the simulator about ten times as slow, and two thirds of that time is in the detector itself.

| trial | processor time saved | |
|---|---|---|
| `GOGC=400` | a tenth without the detector, and none with it | About half a minute of CI, for four times the memory in a dozen steps at once. Not taken. |
| No detector in the libraries of curves | 10% of two tests, in one run | Under half a minute, for a second build of everything. Not taken. |

A mutant whose noted test no longer catches it starts a search, which took up to nine minutes on a crowded machine. Seven did so in one run. `-mutate -remember` before a release saves those.

## What did

The stage with real clocks waited 634 s for one step, which runs four packages at a time. The audit's tests took 338 s there and began late, though they run in the simulator and have no clock.
They now run with the other checks that only compute, and the root package, at 349 s, starts among the first.

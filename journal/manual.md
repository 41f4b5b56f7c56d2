# A walk through the manual

## What was run

From a fresh clone, on four cores: the README's commands, the agent's and the TypeScript worker's, import, export, backup, both kinds of
restore, audit and history, all 49 cheats, four fault drills and the smoke workload. The deployment ran on loopback with three
witnesses, through adding and revoking a coordinator and `--vouch`. The units were checked only by `systemd-analyze verify`. The large
benchmarks, `peers/` and the simulator's mutants were not run. Every link and test name in the manual was looked up, and all exist.

About 230 variants of an import file, an export, a cluster file, a workload and a profile's PEM files, as spreadsheets and
editors save them, gave no crash and no silent misreading.

## What it found

Every documented command worked. The faults were all one step off the path.

| a user | got | now |
|---|---|---|
| pipes a failed command into `put` | a blank record, and status 0 | refused; `''` writes an empty value |
| reuses a name for `--proof` | the old file replaced, even a key | refused before the lock is asked for |
| runs `put x` under `run x` | a wait without end | status 75, and the reason |
| gives `--retention 0`, or `--timeout 0` | an hour; no limit | refused |
| enrols a worker again as a reader | "Enrolled the reader", whose first certificate still writes | refused, from the owner's notes |
| leaves `--vouch` in a unit | the operator's word at every start | refused where `SYSTEMD_EXEC_PID` is the witness's own |
| keeps the old cluster file after a coordinator is added | "no coordinator reaches the witnesses" | told to get the current file |
| keeps a profile from before a restore | told to start the witnesses | told to enrol again |
| forgets `init --dir`, or has one site still to start | told to restore a backup, or to vouch | told just that |
| verifies all that `evidence export` wrote | a usage error | each file's verdict |
| follows the log without `--archive` | no hint that nothing is kept | a notice |
| calls the agent with plain `curl -d` | an empty reply | an error in JSON |
| gives the example worker a blank balance | a transfer posted, as if it were zero | refused |

Before that, the same walk had found an unbounded read in `history --proof` and several obscure errors (74b7d3d), and a dashboard that
lost its scroll position (6e7d969).

## What stays

- `run` is recognised only by the innermost one's variables, so a wait for an outer `run`'s lock still has no end.
- A client does not fetch a newer cluster file by itself. It would have to write to its profile, and members now trust only the file that they were given.
- `--admin` takes any address, since Prometheus usually runs elsewhere. It is off by default, and profiles go to loopback only.

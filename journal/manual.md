# What belongs in the manual

## The problem

The README and docs/ had grown to 32,000 words, and the aim was half as many, and easier ones. The first attempt kept every fact and shortened the
sentences. With the new features the count still rose, to 34,946 at 5e5075e, and the text had become a private shorthand. A timer's reason read
"A sync takes as long", and the client's page said that "a waiting call **looks** at it every 10 s". Both are true, and neither helps somebody who does not know the code.

The wrong guess was that the length lay in the wording. It lay in the number of facts. Each fix had added its edge case to a page, so the page on evidence
gave a witness's buffer sizes beside the command that exports a proof.

## Options

| option | result |
|---|---|
| Shorten the sentences | Tried first, as above. |
| Drop the byte formats, or move them to another folder | Not done. An outsider needs them to write a verifier, and moving them would change only the count. |
| Drop the promises and the timers | Not done. They are the contract, and the only overview of the timing. Their cells were reworded, which made the timers longer. |
| Ask what each reader has to do or decide, and put every other fact beside the thing that it describes | Chosen (a6f5202, 556113a). |

## What went where

| a fact about | now stands in |
|---|---|
| one command: what `import` accepts, what `run` cannot stop, a workload's fields | its `--help`, which also reaches those who have only the binary |
| one call, or the limits on a session | the Go doc comment, or `agent.proto` |
| one metric | its help text. The manual lists the names by topic |
| one package: the files on disk, the choice of leader, delay records, log time | the package's comment |
| a threshold that was already explained beside its constant, as for pacing and the late check of signatures | only there |

The pages on storage and the dashboard went. A warning stayed in the manual wherever ignoring it loses data or makes two holders, even if the help repeats it.
The thirteen rules of epochs stayed too, because the safety argument cites them.

| `wc -w`, which also counts a table's bars | 5e5075e | after |
|---|---|---|
| README and docs/ | 34,946 | about 25,000 |
| of which the two pages of formats | 7,866 | 8,200, now with the backup's format |
| all the rest | 27,080 | about 16,900 |
| of which the pages for a worker's author: client, agent, shards | 4,384 | 1,900 |

About 2,900 words moved into help texts and comments. **The aim of 16,000 in all is missed.** The formats, promises, timers, glossary, tutorial, safety argument, rules of epochs
and figures alone take 16,600, and we saw no way to cut those that loses nothing. No newcomer has read the result yet, so that it is easier is our own judgement.

## Running what the pages say

After the rewrite, the commands of the pages on the agent, commands, data, evidence, audit and bench ran against `lockledger up`. Those for real hosts ran on loopback, without `sudo`
or systemd: deploying, revoking, changing the cluster file, both restores, and an upgrade from 5eb5092. One thing was wrong, the agent's sample output.
`--vouch`, `--salvage`, the SQL, the containers and `peers/` were not run again.

An earlier walk had also tried about 230 variants of input files, as spreadsheets and editors save them, with no crash and no silent misreading.
Every documented command worked then too. The faults were all one step off the documented path:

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

These were left as they are:

- `run` is recognised only by the innermost one's variables, so a wait for an outer `run`'s lock still has no end.
- A client does not fetch a newer cluster file by itself. It would have to write to its profile, and members now trust only the file that they were given.
- `--admin` takes any address, since Prometheus usually runs elsewhere. It is off by default, and profiles go to loopback only.

## The README, the limits and the release archive

Three quarters of the README had become 52 known issues, ahead of the links to the manual. Only a loss or a wrong answer now stays there, since a reader must see those before trusting the product.
The other bugs have a page, and so do the limits. That page keeps what no system can do apart from what this design trades away and what is merely not built, so that a missing feature cannot pass for an impossibility.

The release archive had 66 dead links among 247, and its settlement example had no module to build in.

| option | result |
|---|---|
| Rewrite the links to a public address when the archive is made | Not built. The project has no such address, and the example would still not build. |
| Ship only the client's packages and the files that the manual links to | Not built. It needs a second list that follows every import and link, and a cut-down `go.mod`. |
| Ship the whole source | Chosen. It is 9.6 MB of a 27 MB archive, mostly fixtures. Every link works, and the archive is also how a Go module gets the client. |

The script names the top-level entries that it takes. Taking the whole checkout would ship the private keys of a local cluster, and asking git would fail in an unpacked archive.

## A reading from the manual alone

A model that had not seen the project then did the tutorial, a deployment and a change of witness from the manual, on loopback and without `sudo` or systemd. Every command worked as written.
It had to guess or look elsewhere in three places. Only the unit files showed how to start a node. Later steps used a profile `operator` that no step had made. And nothing said how to see that the cluster was up.
The deployment also used "site" and "provider" without saying what they are.

The reference pages were harder. Each new feature had again been added in as few words as possible, as in "Lest its waiters or dead workers shut out the key itself, it gets up to fourteen times".
Those sentences were made longer. "Key" meant a client's enrolled key, but beside quotas and prefixes it reads as a record's name, so those places now say "credential".

## The table of timers

The table that was kept above had grown to about 130 rows, and it was wrong. It listed timers that had been deleted, lacked new ones, and had others under the wrong package.

| option | result |
|---|---|
| Correct it by hand | Not done. That is how it had been kept until then. |
| Generate it from the constants and their comments | Not built. It needs a generator and a test that the page is current, and cannot give the times that are computed from a lease. The page would only repeat the comments. |
| Delete it, and give each core a `timers.go` | Chosen. The file is the overview, and cannot differ from the code. The page keeps what no comment can show: the list of timers on which safety depends. |

## Three paths, in 0.6.0

By then the manual had 77,000 words in 36 pages, and a reader had to know which page to open. A review asked for one path of about 3,000 words for workers, one for operators and one for auditors.

We thought of cutting the reference pages down to such paths. But the first attempt above had shown that their length is their number of facts, and those still hold.
So each path is a new page of about 650 words, with the decisions in their order and a table of what you see, why, and what to do. It links to the reference for the rest. No newcomer has read them.

About twenty caveats of old releases stood in eight pages, where every new reader had to step over them. They are now on one page, which a new cluster's owner can skip.

The glossary's first table had 68 words, and now has the 21 that everybody meets. *Claim*, *echo*, *job*, *cut* and *stamp* each had a second meaning. The manual now uses one, and the other is listed as a name in the code and the formats.
We did not rename those, since outsiders' verifiers follow the formats' names. *Certificate* keeps two meanings, because both are the ordinary word in their fields.

`lockledger_agent`, a second name of the Python package, stays: 0.5.0's manual offered it, and it is three lines. `ErrLapsed` and `firstTried` had no effect, and went.

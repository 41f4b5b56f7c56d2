# What the fixes had left

**Problem.** Two wrong answers that 0.5.0 did not list had been admitted in the last lines of a bug's page. There could be more.

**Method.** A script took from the 711 pages in [bugs](bugs) each section on what is left, open, limited or not built, each "Cost", and each other sentence with words such as "still" or "remains": about 140 KB. It also took the like sections of the other pages here. All of that was read.
A candidate was anything that could lose data or give a wrong answer. The fixes in the first table have tests. The other verdicts rest on reading the manual, later pages and in a few cases the code, and were not run.

The worst one was under "Cost", and not under "What is left". A search by that heading alone would have missed it.

## Wrong, and now fixed

| admitted in | what happened | fix |
|---|---|---|
| [rehearsal-blocks-the-move](bugs/rehearsal-blocks-the-move.md) | `restore --move` took the backup of a cluster that a local one had replaced, and lost every write since. | [The order of the seals](bugs/move-takes-a-replaced-clusters-backup.md) |
| [nested-run-records-half-a-job](bugs/nested-run-records-half-a-job.md) | An inner `run --once` in another PID namespace recorded half a job. | [No success after a signal](bugs/hidden-run-records-half-a-job.md) |
| [too-old-then-paid](bugs/too-old-then-paid.md) | A restore to a cut revived any job that held records and wrote none. | [It stays done](bugs/cut-repeats-a-run-job.md) |
| [put-once-drops-another-value](bugs/put-once-drops-another-value.md) | An `Update` and an `Apply` passed as each other's repeat. | [Their memos differ](bugs/update-passes-for-apply.md) |
| [import-takes-rows-for-a-title](bugs/import-takes-rows-for-a-title.md) | Sorted rows whose values were not amounts were dropped. | [No row is a title](bugs/import-drops-sorted-rows.md) |
| [outage-outlasts-expiry](bugs/outage-outlasts-expiry.md) | With f witnesses down, one wrong clock decided an expiry. | [Their last readings count](bugs/absent-witness-lets-a-wrong-clock-decide.md) |
| [keep-drops-log-by-a-slow-clock](bugs/keep-drops-log-by-a-slow-clock.md) | One slow clock dated a proof. | [Both ends are shown](bugs/proof-dated-by-a-slow-clock.md) |
| [until-misses-jump-in-a-stall](bugs/until-misses-jump-in-a-stall.md), [until-fast-clock-and-pause](bugs/until-fast-clock-and-pause.md) | A machine that stood still misdated batches, and an exhibit gave one witness's time as exact. | [Ranges](bugs/audit-dates-a-second-early.md) |
| [far-witness-feed-misses-commit](bugs/far-witness-feed-misses-commit.md) | A wrapper's feed started late. | [It starts early by the doubt](bugs/distant-wrapper-feed-skips-commits.md) |
| [dashboard-shortens-waits](bugs/dashboard-shortens-waits.md) | "Stood still" was a lower bound, shown as exact. | The heading says "at least". |

## Closed since

| admitted in | closed by |
|---|---|
| refused-result-pays-twice, wrapped-map-saves-half, lazy-rest-is-never-run, pool-map-saves-half, yielded-promises-save-half | [the rule for results](job-results.md) |
| run-once-kills-inner-filter | [waiting for the whole tree](run-whole-tree.md) |
| wrapper-retries-past-retention, fresh-job-refused-on-busy-shard, busy-shard-ends-late-call | [keeping undated ids for good](bugs/undated-job-done-twice.md) |
| evict-misses-rested-shard, profile-copy-aborts-transfer | [refusing clients of other releases](one-release.md) |
| evicted-client-writes-in-other-shard | shards remember evicted clients |
| late-narrowing-costs-locks | [spared-lock-outlives-its-certificate](bugs/spared-lock-outlives-its-certificate.md) |
| [name-index](name-index.md): a listing lacks a name | [list-misses-acknowledged-name](bugs/list-misses-acknowledged-name.md) |
| [review](review.md): of two backups under one name, the later wins | Both commands now create their file exclusively. |
| restore-repeats-versions: versions pass 2⁵³ | `--json` prints such numbers as strings, and TypeScript uses `bigint`. |

## Limits that the manual states

| admitted in | limit |
|---|---|
| until-inside-a-jump, until-from-backup-inside-a-jump, until-old-correction-hides-a-jump, until-takes-an-outage-for-a-step, claim-invents-a-second, dated-jobs-refused-for-long, import-skips-new-records | Most witnesses' clocks are wrong. A [cut](restore-by-cut.md) needs none. |
| cut-revives-job-after-a-gap, undated-job-done-twice, deleted-record-is-new-again, import-undoes-a-delete | What has been forgotten is new. |
| old-disks-lose-writes, twin-witness-signs-two-histories, tokens-repeat-or-fall, salvage-lacks-writes | Nobody who knows better is left. |
| paused-holder-trusts-lost-lock, altered-gateway-keeps-dead-holders-lock | A holder's clock stops, or is off by over 1%. |
| sent-apply-runs-after-outage | A sent write cannot be taken back. The call reports it truly. |
| export-is-of-no-one-moment | Shards' clocks differ by less than a reader can measure. |
| import-wrong-key-or-split-amount | `b,1,234.50` can be a true row. Only `--total` tells. |
| second-restore-lifts-prefixes | A new owner's directory has no notes. |

## Neither wrong nor listed

| admitted in | verdict |
|---|---|
| missing-end-hides-a-lost-tail | A store of an early release has no file `end`, so a lost tail passes until its first start under this one. It is byte for byte a sound store, which must open. |
| void-headers-hide-a-fork | A flood can push out half of a fork that could never have been certified. That loses evidence, and no grant rests on it. |
| reply-fills-a-witness | A coordinator can make a worker decode a reply of empty parts, to six times its size. That costs memory, and no answer. |
| damaged-version-never-starts | Rare damage passes for a later release, and the node refuses to start. |
| claim-signs-an-open-period | An undercount that was never reproduced. Doubt goes to the provider. |

The rest were delays, refusals, costs in memory, or rows of the [known issues](../docs/known-issues.md).

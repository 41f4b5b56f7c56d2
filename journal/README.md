# The journal

Each file here records one decision: the problem, the options with their numbers, why one won, and the guesses that were wrong. It tells the project's history, so a later
decision may have replaced an earlier one. [The manual](../README.md#documentation) describes the product as it is today.

[bugs/](bugs) has a file for each bug, under the name that its test or [known issue](../docs/known-issues.md) uses.
"Format 1" is the data of release 0.1.0. "Rules 1" to "rules 6" are the lock rules of 0.2.0 to 0.7.0. What the fixes of [0.5.0](cost-of-fixes.md) and [0.7.0](cost-of-fixes-0.7.0.md) cost has a page each.

## Grants, proofs and signatures

- [Prior art](prior-art.md)
- [What a grant carries](summary.md)
- [Keeping a proof under 2 KiB in format 2](proof-size.md)
- [Order inside a batch](order-in-a-batch.md)
- [Get and Apply: jobs that the rules end](one-round.md)
- [Which Ed25519 library, and which rule](signature-library.md)
- [MACs beside frames' signatures](frame-macs.md)
- [A cite names its batch by digest](cite-digests.md)
- [What belongs in the witness](witness-parts.md)
- [A second verifier, from the specification alone](second-verifier.md)
- [Test vectors are built by hand, and fixtures by real nodes](test-vectors.md)
- [Requests of 16,384 records](netting.md)
- [Batches](batches.md)
- [Peek](peek.md)
- [The owner's key behind a command](signing-command.md)

## Cheating and evidence

- [What counts as proof](evidence.md)
- [Who controls each excuse](excuses.md)
- [Room for evidence](evidence-room.md)
- [Designs against holding a write back](delay-models.md)
- [One rule against a held write](held-writes.md)
- [Trying the hold rule as its opponent](held-writes-review.md)
- [Cheaper relays that keep the bound](relays.md)
- [Frames by name on full links](names.md)
- [Telling late writes from slow workers](lateness.md)
- [Time that no leader could have used](outages-and-blame.md)
- [A provider with client keys](provider-keys.md)
- [A leader that logs few certificates](rare-certificates.md)
- [A client's signer is its identity](client-identity.md)
- [A revocation names its successors](revocation-successors.md)
- [A write that waits for the window gets no place](places-beyond-the-window.md)

## Failover and recovery

- [Epochs: what the model left open, and what went wrong](epochs.md)
- [Why witnesses echo](echo.md)
- [Undo and snapshots](undo.md)
- [Finding a leader that has stopped](silent-leader.md)
- [A leader that lacks the shard](spares.md)
- [How a witness catches up](catching-up.md)
- [Granting when every witness is slow](slow-witnesses.md)
- [What `--vouch` can check](vouching.md)
- [What a node does when it is told to stop](stopping.md)
- [Starting sooner after a power loss](starting-sooner.md)
- [Plain checkpoint files, not Pebble](storage.md)
- [Losing a region](regions.md)
- [Spares after an outage](spares-after-an-outage.md)
- [Room for the next checkpoint](room-for-a-checkpoint.md)

## Transfers across shards

- [Commits across shards](cross-shard-commit.md)
- [Asking all shards at once](all-shards-at-once.md)
- [Freeing a dead worker's pins](orphans.md)
- [Pins reserve what they add](pin-reservations.md)
- [A fee account that several shards credit](credits-across-shards.md)
- [Room for posts](room-for-posts.md)

## Jobs that may be repeated

- [Spent `Once` ids](spent-ids.md)
- [The clock behind the retention](retention-clock.md)
- [Dated `Once` ids](dated-ids.md)
- [The client stops guessing about `Once` ids](client-ids.md)
- [Finding a spent id with one look](ids-in-one-look.md)
- [A call-off bars the first mark before it saves the id](calling-off-a-run.md)

## Memory, links and overload

- [Bounding one key, and values that grow under a waiter](bounds.md)
- [A full shard refuses to grow](full-shard.md)
- [Half an hour of the main job](soak.md)
- [One budget for memory](memory-budget.md)
- [Room that can be taken back](revocable-room.md)
- [Checkpoints paced by the log, and ten times the records](paced-checkpoints.md)
- [Forgetting deleted records](deleted-records.md)
- [Four limits that were moved late](late-limits.md)
- [Long values must not stall short ones](long-values.md)
- [Goodput under overload](overload.md)
- [Thousands of small clients](many-clients.md)
- [The event loop and its links](links.md)
- [Reading a crowd's links](polled-links.md)
- [When a client makes its reads wait](crowd-pacing.md)
- [Two queues on each link](bulk-queue.md)
- [Slower service on a thin link, and no lost epoch](thin-links.md)
- [A standby tells a thin link from a slow reader](outpacing.md)
- [Which open bugs are true limits](true-limits.md)
- [A peer that is slow to read keeps its link](slow-readers.md)
- [A node and its surroundings](surroundings.md)
- [The index behind `List`](name-index.md)
- [Telling a pause from a queue, and a backlog from an overload](overload-door.md)
- [Full servers spent a third of their time on frames](overload-fewer-frames.md)
- [An overload of locks, and an overload's first moments](overload-of-locks.md)
- [Overload behind an agent](overload-behind-agents.md)
- [An overload's first half second, and commits that are too late](overload-first-moments.md)

## The agent, the wrappers and the commands

- [The agent and the dashboard](agent.md)
- [What large requests cost the agent](agent-memory.md)
- [No lock passes on before a time that the agent promised](agent-promise.md)
- [A job is over when it returns](job-results.md)
- [How the Python and TypeScript packages use connections](wrapper-connections.md)
- [A condition is obeyed or refused, and never passed over](no-silent-conditions.md)
- [Stopping `run`'s command in time](run-guard.md)
- [A job is its whole process tree](run-whole-tree.md)
- [`run --once` marks a job before it starts](run-marks.md)
- [Signals, statuses and leftovers](signals.md)
- [What `import` refuses](import-doubt.md)
- [A statement from a listing](settlement-example.md)
- [The agent's stream, and callers on the network](agent-stream.md)
- [Echoes: how a worker checks a call that an agent made for it](echoes.md)
- [An unchanged Go program behind agents](workers-in-go.md)
- [Python and TypeScript on the stream](packages-on-the-stream.md)
- [Import keeps its values on disk](import-memory.md)
- [What 25,000 links cost, and where their tail came from](many-links.md)
- [Leaving an agent that still answers, and going back to one](choosing-an-agent.md)
- [One set of states for four clients](stream-states.md)
- [A line at the agent](a-line-at-the-agent.md)
- [Telling an agent's key from other clients'](naming-agents.md)

## Backups, restores and upgrades

- [Getting records out, and back in](backup.md)
- [Who vouches for a backup](signed-backup.md)
- [Where a cut ends](cut-horizons.md)
- [The change feed: where old values come from](change-feed.md)
- [Transfers in the change feed, and cursors](feed-transfers.md)
- [A restore takes a cut, and only looks a time up](restore-by-cut.md)
- [A cluster begins only once](first-start-nonces.md)
- [What format 2 changed, and why in one step](format-2.md)
- [Upgrading from format 1, and from every release to 0.5.0](upgrade.md)
- [Raising the rules number](rules.md)
- [Freezing what rules 2 did](fixture-of-rules-2.md)
- [Freezing what rules 4 did](fixture-of-rules-4.md)
- [The cluster file names its rules](rules-in-the-file.md)
- [One release at a time](one-release.md)
- [Upgrades while the cluster serves](rolling-upgrades.md)
- [A backup's ledger needs no values](backup-in-outline.md)
- [Freezing what rules 5 did](fixture-of-rules-5.md)
- [One date for restores, exports and statements](one-date.md)

## Watching and auditing

- [Who holds a lock: names, labels and times](labels.md)
- [Permissions: prefixes, an expiry and renewals](permissions.md)
- [When `status` and `locks` misled](honest-status.md)
- [Looking at a busy witness](looking-at-a-busy-witness.md)
- [A dashboard that is current, and says who blocks whom](dashboard.md)
- [Six troubles of a host that nothing named](silent-troubles.md)
- [Answering a dispute from last Tuesday](archive.md)
- [Whose delay was it?](audit.md)
- [Counting the seconds in which nobody served](unserved-seconds.md)
- [What a claim holds, and which delays are the bank's own](claim.md)
- [Charging the provider only with what is shown to be its own](burden-of-proof.md)
- [Workers time their own replies](reply-times.md)
- [An export as of a past moment](past-exports.md)
- [Claims that add up](claims-that-add-up.md)
- [The book](the-book.md)
- [Serving the book](serving-the-book.md)
- [A smaller archive](smaller-archives.md)
- [Watchers](watchers.md)
- [Many readers of the change feed](many-readers.md)
- [An hour of the main job in the books](an-hour-of-books.md)
- [When an answer about the past is whole](whole-answers.md)

## Speed

- [Speed, step by step](speed.md)
- [Shortening the round](round.md)
- [Proposing a batch before running it](proposals.md)
- [The round beside its floor](round-stages.md)
- [How many batches to have in flight](batch-depth.md)
- [Sharing a batch among threads](lanes.md)
- [Keeping the executor on its processor](executor-stays.md)
- [Making the log's sync short](log-sync.md)
- [One sync for each write of the log](one-sync.md)
- [Checkpoints beside the log: two levers that lost](disk-beside-the-round.md)
- [Starts and refills: what they wait for](start-after-a-kill.md)
- [Catching up, refilling and starting after a burst](after-a-burst.md)
- [Replaying a backlog on threads that stay awake](sprints.md)
- [What a grant costs its client](client-cost.md)
- [A busy client's frames, waits and garbage](client-frames-and-waits.md)
- [Why users did not get what `bench` showed](threads.md)
- [Frames in step with deliveries, and what makes the tail](frames-in-step.md)
- [What the shorter round gained in all](round-figures.md)
- [The round is short of processors, not of one stage](short-of-processors.md)
- [The burst waits for the replay, and the replay for memory](replay-at-the-knee.md)
- [Light tickets](light-tickets.md)
- [Votes straight to clients](votes-to-clients.md)
- [What a replay costs](replay-cost.md)
- [What keeps a replay above the floor](replay-limit.md)
- [Rebuilding the replay's data path](replay-rebuilt.md)
- [What a crowd's sessions cost a replay](thin-sessions.md)
- [What costs time when nothing happens](idle-cost.md)
- [Work that nobody needed](waste-beside-the-round.md)
- [Scaling out](scaling-out.md)
- [Many shards on the same cores](thin-shards.md)
- [Express steps for lone requests](express.md)
- [Blanks: one sync that notices all damage](blanks.md)
- [The round's small levers](round-levers.md)
- [Checkpoints that cost a burst nothing](checkpoints-in-a-burst.md)
- [The replay, one sync and checkpoints together: every run](figures-0.6.0.md)
- [Why the replay is slow in a burst](replay-in-a-burst.md)
- [Where the slow moments came from](slow-moments.md)
- [Sweeping the relays, which lost](sweeping-relays.md)
- [Starts, returns and each fault at the peak](starts-and-returns.md)
- [The replay, counted by pages](replay-by-pages.md)
- [Hand-offs, the pace of batches, and what else the table suggested](round-hand-offs.md)
- [Stalls, and saves that rest](stalls.md)
- [What a transfer waits for in its client, with 16 clients and with thousands](crowd-frames.md)
- [Checking signatures in the lanes of AVX-512](signatures-in-lanes.md)
- [The client's side of the burst](client-waves.md)
- [Waves, batches and the leader's collector](waves-and-batches.md)
- [Why a start waited for the standby](the-standby-at-a-start.md)
- [What an hour of ids costs](an-hour-of-ids.md)
- [What a package's check costs](what-a-packages-check-costs.md)
- [An ordinary program on a new cluster](ordinary-programs.md)
- [A crowd's reads ride with its writes](reads-that-ride.md)
- [What a worker's stacks cost behind agents](workers-stacks.md)
- [Standing queues, general steps and catching up](standing-queues.md)
- [Trying a standby in place of a slow leader](slow-leader.md)

## Measurements

- [How fast a round can be](floor.md)
- [The baseline](baseline.md)
- [The load generator](load-generator.md)
- [Measuring as programs run it](bench-as-programs-run-it.md)
- [Driving the peers](peers.md)
- [Faults on separate machines](separate-machines.md)
- [The round on separate machines, with lanes and the new pace](pace-on-separate-machines.md)
- [The main job and crowds on separate machines](crowds-on-separate-machines.md)
- [Failures at the peak](failures-at-the-peak.md)
- [The figures of format 1](figures-format-1.md)
- [Format 2 beside 5eb5092: every run](format-2-runs.md)
- [What the fixes of rules 2 cost](rules-2-cost.md)
- [Figures that the manual used to give](side-figures.md)
- [Workers behind agents, on separate machines](agents-on-separate-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [Where the time goes on separate machines](where-the-time-goes-on-separate-machines.md)
- [Where a worker's time goes](where-a-workers-time-goes.md)
- [Limits on separate machines](limits-on-separate-machines.md)
- [Figures that were not taken again](figures-after-0.4.0.md)

## Tests, reviews and the manual

- [The simulator](simulator.md)
- [Playing the model's counterexamples on the real code](scenario-tests.md)
- [Models of `Once` ids and signers](models-of-ids.md)
- [Early commits and all shards at once: the study and the models](models-of-early-commits.md)
- [Early commits for `Update`](early-commits.md)
- [Leases, clients, keys and freezes when the witnesses change](models-of-changes.md)
- [How a node crosses to the next cluster file](crossing.md)
- [A line of cluster files](a-line-of-cluster-files.md)
- [The freeze](the-freeze.md)
- [Gateways: the study and the models](models-of-gateways.md)
- [Gateways: the process and the worker's side](gateways.md)
- [Gateways: frames without signatures](unsigned-frames.md)
- [Gateways: what limits a crowd](gateway-costs.md)
- [Gateways: bundles, bulks and the nodes' side](bundles.md)
- [The fault drill: checking promises from outside](fault-drill.md)
- [Checking `Get` and `Apply` from outside](checking-one-round.md)
- [The healthy holder that lost its lock](starved-holder.md)
- [CI on a host half as fast](ci-on-a-slower-host.md)
- [Tests that failed by chance](chance-failures.md)
- [Failures that had no explanation](unexplained-failures.md)
- [Tests that had been eased](eased-tests.md)
- [A review by a reader who wrote none of it](review.md)
- [The final check](final-check.md)
- [The independent check of 0.4.0](independent-check.md)
- [The independent testers' reproductions](reproductions.md)
- [Where the documents disagreed](contradictions.md)
- [Promises that got weaker](weakened-promises.md)
- [What belongs in the manual](manual.md)
- [What the fixes had left](leftovers.md)
- [The tests that 0.6.0 changed](changed-tests-0.6.0.md)
- [The independent check of 0.6.0](independent-check-0.6.0.md)
- [Clusters under a fake clock](clusters-under-synctest.md)
- [A quick `go test`](quick-tests.md)
- [One record that raised an alarm, and was not kept](an-unexplained-alarm.md)

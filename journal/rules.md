# Raising the rules number

The header has always had a rules number, but nothing could raise it. Fixes to quotas, log time and barred waiters all change what a batch does, and under the old number released logs would have replayed differently and convicted honest leaders.

## What was built

- The ledger keeps the rules of its last batch, in its undo and its snapshot. A batch runs under its header's number, which may not be below that. Code that differs asks `l.rules`.
- A coordinator signs only its own release's rules. A witness stores and replays earlier ones, but countersigns only its own, and complains of such a leader without evidence. Once a majority is upgraded nothing under rules 1 can be certified, whatever the coordinator wants.
- A batch under rules 2 travels as another message. A released witness that could read it would refuse it and sign a finding, and a majority of those convict. It cannot, so it hangs up, and later stops with a clear message when it fetches the batch from a peer.

No signed format changed.

## What was decided against

- *Restored ledgers at rules 2.* A cluster restored with both programs would then hold two states for one position, and an old leader that copied the old one would be convicted by the others. They start at rules 1, with no log time, so no session can begin before a certified batch has raised them.
- *Countersigning rules 1 until the peers are upgraded.* That would spare the pause in a rolling upgrade, but a witness cannot learn its peers' release: the released `Status` has no room, and view changes are signed. The pause is one witness's restart.
- *Refusing links between releases.* A restarted witness needs its peers to confirm its marker, so the first to be upgraded could not have resumed.

## Tests

`internal/lab/compat/testdata/rules1.zip` was written by d2bb209 before any change. Its generator, which is inside, fails unless the log reaches each rule: a key's quota, drops, barred waiters, waiting `Apply`s, remembered commits, fullness, both steps of the clock and the retention. `TestLogUnderRules1ReplaysFromEachState` replays it from the start and from each released state.

`TestRulesNeverFall`, `TestALeaderUnderEarlierRulesIsReplacedAndNotAccused` and `TestABatchIsSentSoThatEarlierRulesCannotReadIt` cover the three points above. Real processes of both releases were also run together, upgraded in two orders, with clients of both. No evidence arose.

One thing cannot be mended: a released `audit` that meets rules 2 says that the leader's batch "breaks the rules: it is run by other rules than this program's". It makes no evidence.

From 0.4.0 on, [releases no longer mix](one-release.md), and what served only that is gone.

# An upgrade's restarts hide idle old workers, and raising the rules then shuts them out

Found by an independent test of 0.6.0. **It is open, and no fix has been built.**

**How it shows.** Three services of the earlier release make no call while the servers are upgraded. `members` says that every connected client is ready, `submit` raises the rules, and the three then fail.

**Cause.** Nodes, gateways and agents count open links. A restart ends those, and an idle client dials only for its next call.

**What stands in the way.** Clients of 0.6.0 cannot be taught to dial again, so `submit` must name the enrolled keys that nobody has seen since. Only the owner's directory lists those, and an agent tells the witnesses only of its old callers.
With the list alone, every upgraded worker behind an agent would count as unseen, `--anyway` would become a habit, and it would then also hide the nodes that are not ready. So agents and gateways must first report the keys that they have seen ready.

**Test.** `test/known/upgrade-hides-idle-old-workers`.

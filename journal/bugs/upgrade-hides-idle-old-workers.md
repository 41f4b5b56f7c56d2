# An upgrade's restarts hid idle old workers, and raising the rules then shut them out

**Found by** an independent test of 0.6.0.

**How it showed.** Three services of the earlier release made no call while the servers were upgraded. `members` said that every connected client was ready, `submit` raised the rules, and the three then failed.

**Cause.** Nodes, gateways and agents counted open links. A restart ends those, and an idle client dials only for its next call. Clients of 0.6.0 cannot be taught to dial again.

**Fix.** The question is turned round: a key is not ready until it has been seen with the new release.

- Only the owner's directory knows all keys, and it is offline. So `members change` writes them to `clients.txt` beside an order that raises the rules. `submit` needs that file, and `members --clients` takes it.
- Each witness, gateway and agent remembers the keys that have come with its own rules, also after their links end. Gateways and agents tell the first shard's witnesses, 512 keys a second and over and over, so a witness that restarts needs no special case. They stop once the rules have risen.

The list alone had been turned down, since every worker behind an agent would count as unseen, and `--anyway` would become a habit that also hides nodes. For the same reason an operator excuses a single key by deleting its line.

**Test.** `TestTheRulesRiseOnlyOnceEveryKeyIsSeenAndEveryAgentNamed`.

**Cost.** `submit` refuses until each valid key has made a call, or has lost its line. A server remembers up to 65,536 keys, in about 6 MB. Further ones count as unseen.

**What it cannot see.** An idle old program whose key an upgraded one also uses. The servers of 0.6.0 kept no record of it. And as with all of that list, a client's word of its callers is taken on trust.

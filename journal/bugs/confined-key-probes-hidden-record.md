# A confined reader can tell that a hidden record is made or deleted

**Found by** an independent test of permissions.

**How it showed.** An altered reader asked `List`'s questions about other places in a transfer's pin. It learned whether another bank's record was made or deleted in at least five of six transfers, but no name or value.

**Cause.** `ListDecided` checks no rights. The asker picks `Claim` and `HasValue`, and the home shard has no names to check them against.

**Fix.** A confined key is given no place in a pin, which would show how many names sort before its own, and may ask about none. The home tells it only whether the transfer is decided. A token from the pin's witness for each place would keep the exact answer, but needs a signature for every pinned record of every list.

**Test.** `TestAConfinedKeyIsToldOnlyThatATransferIsDecided`.

**Cost.** A confined key's `List` waits for every decided transfer that pins one of its records, and not only those that make or delete one. That is a round, or about a second if the transfer's worker has died.

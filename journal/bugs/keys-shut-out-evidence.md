# Three keys could take all of a witness's turns for checking evidence

Found by reading, in the work on [room for evidence](../evidence-room.md).

**How it showed.** With three keys' checks under way, four each, a fourth key's piece was passed over. That was shown on the keeper alone, and not on real processes.

**Cause.** Twelve turns were shared, and only each key's part was bounded. Any fixed total can be filled by enough keys.

**Fix.** A key with no check under way always gets a turn. Its further ones still come out of the twelve.
A queue was ruled out on paper, since it would hold a piece for each link, and a key can have many links.

**Test.** `TestNoKeysShutOutAnother`, with 3, 12 and 40 busy keys.

**Cost.** The checks under way are bounded by twelve and one for each enrolled key, in place of twelve. The owner decides how many keys there are.
Processes that share a key still share its turns, so a copy of a profile can still compete with that profile's workers.

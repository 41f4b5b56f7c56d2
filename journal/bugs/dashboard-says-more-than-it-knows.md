# The dashboard said more than its profile knew, and too little of a freeze

**Found by** an independent test of the operator's tools.

| it showed | cause | now |
|---|---|---|
| With its profile refused, the banner said "Not known", but the table called every witness unreachable. | A status has one standing for a witness that is silent and for one that refuses. | Both tables say "not known", and the first says why. |
| A confined profile read "Nobody holds or waits" while others held locks outside its prefixes. | Those lists were rendered without the profile's rights. | Each empty list adds "among the records that this profile may read". |
| Under "Frozen" stood "Every shard has a leader, and every node is up." | A freeze was no trouble in the banner's list. | It says that new requests are refused, and whether a thaw can end that. |
| "Stood still" started again when a witness did. | It is a lower bound. | It is headed "Stood still at least". |

**Test.** `TestThePageSaysWhatItsProfileCannotSeeAndWhatAFreezeDoes`. I first expected the hottest records to need the same words, but a confined profile is refused that list whole.

**Cost.** While the profile is refused, a witness that is really down also shows as not known.

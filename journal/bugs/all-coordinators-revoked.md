# All coordinators revoked

Found by an independent review of what the journal and the manual admitted.

**How it shows.** Before a cluster's first change of members, an altered operator with the owner's orders can revoke every coordinator.

**Cause.** Nodes may have different versions of the first cluster file, and must reach the same result. So under it the successors that an order names go unchecked.

**Fix.** Under the first file, a successor counts only if it is the first coordinator, which every version has, or if the order proves it. The proof is the operator's version of that file as the owner signed it, in a new operation (`RevokeListed`). Every node reads it alike. Going by the coordinators that have led would need no new format, but would not count a standby.

**Test.** `TestAnInventedSuccessorRevokesNoLastCoordinator`, which also has a forged file and a true later version.

**Cost.** A revocation carries the first file, about 60 bytes for each witness of each shard, and one more signature is checked.

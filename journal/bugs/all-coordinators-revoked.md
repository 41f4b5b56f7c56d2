# All coordinators revoked (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** Before a cluster's first change of members, an altered operator with the owner's orders can revoke every coordinator.

**Cause.** Nodes may have different versions of the first cluster file, and must reach the same result. So under it the successors that an order names go unchecked.

**Test.** `TestAnInventedSuccessorRevokesNoLastCoordinator`, which is expected to fail. No fix has been tried since the review.

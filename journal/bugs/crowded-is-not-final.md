# A call that was refused for lack of sessions ran all the same

**Found by** two independent tests, of the clients and of the record of a crowd. They named it denied-acquire-keeps-lock, refused-command-takes-its-lock, crowded-apply-says-unknown and crowd-fails-idle-clients-first-apply.

**How it showed.** At a key's limit, about one denied `Acquire` in forty held its lock for a lease. Every refused `Apply` had an unknown outcome, and a few were saved. So had the first `Apply` of a client that had opened before the crowd.

**Cause.** A session's first frame carried requests, and the client took f+1 witnesses' "crowded" for final. But room comes back each second, and the frame was still on its way.
And that frame cited the batch of the client's opening, which forgetting guests soon puts under the key's floor.

**Fix.** A witness's greeting warns a key that has at most a quarter of its sessions left. The client then sends an empty first frame, as a [guest](idle-guest-gets-unknown-outcome.md) does after a rest. A refusal of that is a clean `ErrDenied`.
A session that has sent requests unwarned ignores "crowded" and waits for room, as in an outage. A greeting that is over a second old is asked for again before a first frame.

**Tests.** `TestACallThatFindsNoRoomIsDeniedAndLeavesNothing`, `TestRequestsThatWereSentWithoutRoomWaitForIt` and `TestAClientThatOpenedBeforeACrowdIsServedAfterIt`, which all failed before.

**Cost.** A first call takes a trip to the witnesses more if its client has been open for a second, and a round more if its key is short of sessions. A client of the first release heeds no warning.

**Dropped on paper.** An empty first frame for all is simpler, but witnesses hold a leader only to frames that write, so it could delay every command unrecorded.

# Clients never linked to a third coordinator before it led

Found by an independent test that recorded calls under faults.

**How it showed.** With the first of three coordinators down, none of 2,000 busy clients linked to the third, which stood by. When the second was killed they all dialled at once, and the slowest calls took 2 to 4 s.

**Cause.** A session greeted the first two of the succession, whoever was up.

**Fix.** It goes on through the succession past those whose link or dial has failed, and past a leader that has been replaced, which may hang with its link open.
The dials are spread as for [a restarted standby](restarted-standby-has-no-clients.md). In the tester's script 1,857 of 2,000 were then linked, on a machine too busy for its times to mean anything.

**Test.** `TestAClientLinksToTheThirdCoordinatorWhileOneIsAway`.

**Cost.** With three or more coordinators, a client may keep a link that it no longer needs. A standby that hangs with its links open is noticed only once it is needed.

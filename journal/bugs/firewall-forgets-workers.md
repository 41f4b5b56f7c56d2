# A firewall that forgot the workers' connections stopped every holder

Found by an independent test of outages.

**How it showed.** Established connections' packets were dropped, while new ones worked at once. All four holders with the default lease were stopped.

**Cause.** A client gave up on a link after 4 s without an acknowledgement. A renewal leaves 1 s into the lease, and trust ends at 4.5 s.

**Fix.** It gives up after two fifths of its lease, between 1 and 4 s. This goes by TCP's acknowledgements and not by answers, so that slow nodes do not make thousands of clients dial.

**Test.** `TestAHolderGivesUpOnADeadLinkInTimeToRenew`. In the case that showed it, all four keep their locks.

**Cost.** With the default lease, a client dials again after a network outage of 2 s, where it took 4. A lease of under 1.5 s is still too short.

**What is left.** On crowded cores the case still loses a holder now and then: four of nine runs, with three such clusters and three others on one core. A build that noted each holder's steps showed why.
Linux drops the link 3.35 s after the last renewal, and not after 3, since it counts from its first resend. The client dials again within 0.1 s, and on free cores has renewed at 3.46 s.
`run` stops its job at 4 s, a tenth of the lease before trust ends. That leaves 0.55 s for a handshake and a round, where we had reckoned with 1.5. In those four runs the renewal or the respites came at 3.99 to 4.29 s, so the session kept its lease and `run` stopped the job all the same.
Giving a link up sooner would widen that, but would make a crowd dial again in shorter outages. We left it, and [the manual](../../docs/commands.md) advises a long lease for a long job.

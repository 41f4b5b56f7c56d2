# A firewall that forgot the workers' connections stopped every holder

Found by an independent test of outages.

**How it showed.** Established connections' packets were dropped, while new ones worked at once. All four holders with the default lease were stopped.

**Cause.** A client gave up on a link after 4 s without an acknowledgement. A renewal leaves 1 s into the lease, and trust ends at 4.5 s.

**Fix.** It gives up after two fifths of its lease, between 1 and 4 s. This goes by TCP's acknowledgements and not by answers, so that slow nodes do not make thousands of clients dial.

**Test.** `TestAHolderGivesUpOnADeadLinkInTimeToRenew`. In the case that showed it, all four keep their locks.

**Cost.** With the default lease, a client dials again after a network outage of 2 s, where it took 4. A lease of under 1.5 s is still too short.

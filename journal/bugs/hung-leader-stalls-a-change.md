# A leader that hung during a change cost two time-outs

The new scenario `cut-off-in-changes` pauses the leader as an order is handed in, while one witness can speak but not hear. All 20 runs had a gap of over 500 ms, and those that we read had 1.3 to 2 s.

The witnesses asked the hung leader for the stop, and waited 600 ms. Two faults then added to that:

- Coordinators get two epochs to make a stop before the witnesses do it themselves. A new set's first epoch counted as one of them, since its log still ends with the last set's stop. So the standby had no turn.
- The witnesses chose the deaf one to propose, since they heard it. That cost 1.2 s more.

Now only the set's own stop counts, and a proposer must have promised the present epoch. `TestALeaderHangsAsAnOrderComes` took 2.1 s before.

That left 660 to 830 ms, since the quick test for a hung leader needs an epoch that has worked for a second. We nearly took that for a limit, and raised the target.
But the witnesses need not leave the old epoch blind. They now wait to hear the leader once more, and so one that already hangs is found there.
One that hangs in the few milliseconds of the view change, or within a second of any other, still cost 600 ms. On a busy machine 16 of 20 runs then had gaps of 204 to 409 ms, and four missed the target with 708 to 756.

The scenario `faults-in-changes` aims at those milliseconds, and missed the target in 10 of 20 runs, with 704 to 900 ms. So during a hand-over and for 2 s after it, a leader now gets only 250 ms of complete silence while another coordinator is heard.
After one failed epoch the usual limit returns, so overload cannot feed on it. In the simulator 7 of 8 moments had cost 570 to 631 ms, and none now misses the target.

That scenario needs a proxy on each link, though every member has the same file after a change. TLS hides who dials, so a switch at each node's address asks the kernel which process has the other end.

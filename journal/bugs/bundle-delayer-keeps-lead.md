# A leader that delayed bundles kept the lead

A leader that stamped gateways' writes 45 ms late, and also kept certificates back, was often still in place after 2 s. The test of that cheat passed only by its seed.

A witness gives up at once only if the log shows that the leader had the whole offer. That takes a countersignature which followed the offer, and the witness gives those only until the tolerance has passed.
A direct write is offered whole after 1.5 ms of the 3. A bundle was only named then, and was sent whole when the witness had long stopped countersigning.

A witness now turns wary for a second once the leader has gone on for 20 ms without a bundle that it was sent whole. It then offers bundles whole and at once, while under 16 KiB are open and the link has room.
An honest leader that is merely overloaded has more open than that, and so is still sent names.

| design | seeds | time to replace the leader: median, and worst |
|---|---|---|
| direct clients, for comparison | 400 | 0.86 and 1.27 s |
| before | 150 | 1.06 and over 5 s, with over a tenth beyond 2 s |
| whole offers after the usual 1.5 ms | 150 | 0.88 and 2.40 s |
| the same, but wary sooner | 400 | 0.88 and 2.40 s |
| whole offers at once | 400 | 0.85 and 1.06 s |

A longer complaint would have let lone witnesses' complaints add up against an honest leader, so we did not try that.

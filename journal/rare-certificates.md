# A leader that logs few certificates

## The problem

Witnesses timed leases and findings by the certificates in the log, and the leader chooses when to log them. It only had to log one in 3 s.
In the simulator, with one every 2.5 s, censoring a writer was found after 5 to 6 s. A dead holder's 5 s lease took 88 s, since each
certificate counted for 150 ms. Reading showed worse: any certificate would do, so a leader could trail by 1,024 batches, which is minutes.

No evidence of this is possible. To a witness it looks the same as a slow link to the leader. So the aim was to bound the harm.

## Options

| option | |
|---|---|
| A limit of 300 ms in place of 3 s | Not built. An overloaded honest leader is that late, and a failover under overload makes things [worse](client-cost.md#sixteen-thousand-clients). |
| A limit on batches without a certificate | Not built. An honest leader may have 128, which at idle is longer than the 3 s. |
| **Three narrow rules** | Built. Each has a test that failed before. |

1. A lease's clock steps with every batch, and a certificate makes the steps count. An outage still adds nothing.
2. Only a certificate for the batch that the leader owes restarts its 3 s.
3. An appealed frame gets the rule that [detours](lateness.md) have: if frames sent 800 ms later get ahead while the witness's countersignatures
   stay out of the log, it asks for another leader and accuses nobody. An overloaded leader lets no later frame get ahead.

## Wrong turns

The first form moved the one clock that also times withheld expiries and outcomes. One late certificate could then have used up a leader's whole
grace before it had seen the notice, and earned an honest one a finding. Those keep a clock that steps only with certificates.

The third rule first counted real time from the appeal (9d1b3a4). The [final check](final-check.md) then saw an honest leader deposed as it opened, after
4.4 s spent borrowing the state. The 800 ms now run only while the log grows. The price: a censor that sends its batches in bursts 550 ms apart
keeps the lead for 3.9 s in the simulator, not 1.8. It is then slow for everyone.

## Left

Such a leader still slows those two findings, and the end of a dead worker's pins, which go by the times in certificates.

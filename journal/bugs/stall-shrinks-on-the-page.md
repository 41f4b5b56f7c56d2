# A stall shrank on the dashboard

`TestBrowserWithLongWaitsAndQueues` failed once in CI. A queue that had stood still for about 6 s was shown as 1 s.

A witness times a stall by its own looks at the queues: one every 5 s, and one whenever it is asked. The dashboard asks whichever witness is freshest.
So when another one answers, the figure can fall by 5 s, or by more if that witness never saw an earlier waiter. That fits the page in the failure, but we did not see the change of witness itself.

| option | |
|---|---|
| Let the test allow 5 s | The page would still jump back and forth in front of an operator. |
| Always ask the same witness | It may lag, and a list could then miss a lock that its reader has just taken. |
| Ask every witness, so that all look | All five would scan their queues each second, for one figure. |
| The dashboard keeps the earliest start that any witness gave, while the holder stays | Kept. The browser's test is unchanged, and `TestAStallDoesNotShrinkWhenAnotherWitnessAnswers` stages the change without a clock. |

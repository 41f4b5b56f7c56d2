# A short bulk message could pass an earlier control message

A link's writer took the control queue, sent it, and only then took the next bulk message. If the core queued one of each meanwhile, and the bulk one fitted one piece, that arrived first.
So a relay could come before its greeting, or log before the hand-over that explains it. The simulator's links never do that, so no core had been tested against it.

It was found by reading, and no run is known to have met it. The writer now takes from both queues under one lock. The test is `TestNoBulkMessagePassesAnEarlierControlMessage`.

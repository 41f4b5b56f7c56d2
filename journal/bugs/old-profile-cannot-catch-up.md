# A client that missed 150 changes cannot open

**Found by** an independent test of changes of members. Its `get` gave up after 10 s, and with a read-only profile did so every time.

Each hand-over brings a whole file to parse, so catching up cost the cube of the number of changes. [change-stalls-longer-each-time](change-stalls-longer-each-time.md) has the fix and the test.

**What is left.** It now costs the square. Sending the newest file once, with all hand-overs, is untried.

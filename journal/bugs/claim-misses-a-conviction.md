# A claim leaves out a conviction that spread slowly

**It is open.** It is what the fix for [claim-misses-outages](claim-misses-outages.md) left, and that page has its cause and its test.

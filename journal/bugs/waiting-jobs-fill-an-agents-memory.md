# Waiting netting jobs took a local agent past any limit on its memory

**Found by** an independent test.

**How it showed.** Jobs of 16,384 legs that waited for one record took 8 MiB each. An agent with 1 GiB died after about 170.

**Cause.** `--max-grants` counts a request as one, which was sized for 256 records.

**Fix.** Wider requests may have 524,288 records together, for all kinds of caller. Beyond that one with a nonce waits, and any other is refused as `full`, with nothing written. The same 300 jobs now take 613 MiB at most.

**Test.** `TestWideWaitersCannotFillALocalAgent`.

**Cost.** A caller in JSON or gRPC that has over 32 such jobs under way must repeat the others. To have them wait would keep each decoded.

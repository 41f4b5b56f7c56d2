# An archive's file of 32 KiB made `verify` take 4.5 GiB

**Found by** an independent test.

**How it showed.** A keeper replaced a file of log by one record that expands to 1 GiB of zeros. `verify` took 4.5 GiB before it refused the archive.

**Cause.** A compressed record could expand to 4 GiB. If its frame stated no size, the buffer grew by copying. The book's pages had a decoder of their own with the same fault.

**Fix.** Both go through `pack.Expand`. A frame gets just the memory that it states, which every release has written from 256 bytes up, and at most 1.5 GiB. That file now takes 27 MiB.

**Test.** `TestAFrameExpandsOnlyToTheSizeThatItStates`, `TestEveryRecordThatIsWrittenExpands`.

**Cost.** No format changes.

**Left.** A frame that states its size can still take 1.5 GiB. A lower limit could refuse an honest archive: a leader may leave 64 MiB and then 1,024 batches of 1 MiB unsettled, and they are one record. Going lower needs a reader that checks a stretch batch by batch as it expands.

# A crowd of feed readers sticks at a large commit

**Found by** an independent test of the change feed.

**How it showed.** One commit deleted 256 records of 64 KiB while 300 readers followed. None got past it, and none got an error, while the witnesses sent 9 GiB in 45 s.

**Cause.** A witness rebuilds a large page for each part, and answers `NotYet` to a question that waited 400 ms. The reader then discards its parts and starts again at another witness, which sustains the load.

**Fix.** A reader keeps the parts that it has, and goes on from there at any witness, since all encode a batch alike. It starts again only if its certificate has changed, or that witness's page ends sooner. A witness keeps the last long page that it has cut, while readers ask for it.
All 300 readers then passed the commit in 29 s on three busy cores, and were sent 5.0 GiB for 4.7 that they needed.

**What lost on paper.** Letting a later part wait without limit would keep a reader at a witness whose disk hangs.

**Cost.** One more copy of a long page in the witness, until a second after its last reader.

**Tests.** `TestABusyWitnessCostsAReaderNoPartOfALongPage`, `TestACrowdHasALongPageReadOnce`.

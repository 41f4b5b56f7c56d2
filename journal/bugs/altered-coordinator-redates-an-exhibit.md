# A second certificate moves an exhibit's time

**Found by** an independent test of cheating coordinators.

**How it showed.** The leader repeated a certified batch's header 2.5 s later, and got a new certificate. With that swapped in, the exhibit still verified, and gave exact times 2.5 s later.

**Cause.** A witness countersigns a repeated header with a fresh `Seen`. `exhibit.Dated` takes any certificate of the batch's epoch for the first sighting.

**Fix.** A witness remembers when it first saw each batch that may still be countersigned, and every countersignature has that time. One that restarts signs nothing more in that epoch, unless it resumes its run; it then asks for a new epoch at once.

**Test.** `TestARepeatedHeaderKeepsItsDate`.

**Cost.** 51 KB for each shard of a witness.

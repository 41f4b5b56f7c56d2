# Python's garbage collector hung every call of a process

**Found by** an independent test.

**How it showed.** A generator held a grant in a `with` block, and was left in a cycle. Once the collector had closed it, every call hung past its timeout, and no grant was renewed.

**Cause.** The collector runs in whichever thread allocates, which was the package's own. The release there waited for that very thread.

**Fix.** In that thread, the end of a grant is started and not waited for. Any other call raises at once.

**Test.** `test_a_finalizer_in_the_packages_thread_ends_its_grant_and_waits_for_nothing`.

**Cost.** A finalizer's read or `apply` works or raises, by which thread the collector runs in.

# A program with more calls than its cores can run loses its locks

**Found by** the project's own scenario `overload-patient`, which failed once in CI. It was part of [overload-collapse](overload-collapse.md). **It is open.**

**Promise.** An overloaded client keeps the locks that it has.

**How it shows.** With tens of thousands of runnable goroutines, a holder is told that its grant is lost. No rule is broken.

**Cause.** The client's own goroutines wait behind the program's, so no renewal is sent and read within a lease.

**Tried.** [Three changes](../starved-holder.md#the-same-in-overload-patient), none of which helped, and [rescuers on timers](../starved-holder.md#rescuers-on-timers), which kept the lock in half of the runs.

**Test.** `test/known/starved-program-loses-locks`. `TestEveryScenario` no longer excuses it, since [the door](../overload-door.md) keeps the drill's process from starving: six runs offered all of their load, and lost no lock. [Two of six later ones](../overload-first-moments.md#the-scenarios-as-they-are) did starve, and lost some.

**Refusing calls** [cut the drill's goroutines](overload-collapse.md#refusing-calls), and no run has lost a lock since. But only one of four before it had, so that shows little.
It cannot help the case, which still fails: there 50,000 goroutines have 5 s of their own work to do before they call the client at all.

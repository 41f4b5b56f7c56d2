# A pause of the witnesses let a command wait for the `run` around it

Found by an independent test of the commands. For `import`, the fix of [import-gives-up-after-30s](import-gives-up-after-30s.md) had brought it in.

**How it showed.** The witnesses were paused for 8 s as `import` started inside a `run` that held one of its records. It then waited for ever in a healthy cluster.

**Cause.** A command asks once who holds the record, and took no answer for "not my `run`". `add`, `put` and `run` share that code.

**Fix.** It asks until it has an answer or gives up the whole call.

**Test.** `TestSilentWitnessesHideNoEnclosingRun`, which failed before. The tester's script no longer gets to its verdict: `import` now [gives up in 3 s](import-hangs-on-down-cluster.md), and `run` then stops the process that would have resumed the witnesses. With a `wait` for that process it passes.

**Cost.** None that is known.

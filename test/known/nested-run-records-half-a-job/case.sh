#!/bin/bash
# A job under two runs exits with 0 on SIGTERM, as one that shuts down cleanly does. The outer run loses its lock and stops it
# halfway, and the inner one records it as done. With CONTROL=1 the outer run has the --once.
#
# Symptom: ^WRONG: a job that was stopped halfway is recorded as done
# Seconds: 15
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

up --witnesses 3
outer=() inner=(--once settle)
control && outer=(--once settle) inner=()
settle() {
	exec lockledger run "${outer[@]}" books -- lockledger run "${inner[@]}" job -- python3 -c "
import signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
open('begun', 'w')
time.sleep($1)
open('finished', 'w')"
}
settle 60 &
first=$!
await 20 test -e begun || broken "the job did not run"
kill -STOP $first
lockledger run books -- true || broken "the lock did not pass on"
kill -CONT $first
wait $first
[ $? = 76 ] || broken "the first run did not lose its lock"
(settle 0) || broken "the repeat failed"
[ -e finished ] || wrong "a job that was stopped halfway is recorded as done"
right "the repeat has finished the job"

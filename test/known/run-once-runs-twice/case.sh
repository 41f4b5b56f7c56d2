#!/bin/bash
# run --once is killed when its job has done all its work, and before that is recorded. A repeat does the work again.
# With CONTROL=1 it is not killed.
#
# Symptom: ^WRONG: the job has paid twice
# Seconds: 10
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

up --witnesses 3
signal=KILL
control && signal=0
pay() { exec lockledger run --once pay job -- sh -c "echo paid >>payments; kill -$1 $BASHPID"; }
(pay $signal)
[ -s payments ] || broken "the job did not run"
(pay 0) || broken "the repeat failed"
[ "$(wc -l <payments)" = 1 ] || wrong "the job has paid twice"
right "the job has paid once"

#!/bin/bash
# A script ignores SIGTERM and starts a job through run. The job does not inherit that, and a SIGTERM ends it.
# With CONTROL=1 the signal is SIGHUP.
#
# Symptom: ^WRONG: the job died of a signal that its caller ignores
# Seconds: 10
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

up --witnesses 3
signal=TERM
control && signal=HUP
(
	trap '' $signal
	exec lockledger run job -- sh -c "kill -$signal \$\$"
)
case $? in
0) right "the job ignores it too" ;;
129 | 143) wrong "the job died of a signal that its caller ignores" ;;
esac
broken run

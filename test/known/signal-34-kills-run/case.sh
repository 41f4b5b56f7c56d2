#!/bin/bash
# Signal 34, which is glibc's SIGRTMIN, goes to the process group of a job that handles it. It kills run, whose guard then stops the job.
# With CONTROL=1 the signal is 35.
#
# Symptom: ^WRONG: the signal has killed run
# Seconds: 5
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

up --witnesses 3
signal=34
control && signal=35
setsid -w lockledger run job -- bash -c "trap : $signal; kill -$signal 0; sleep 1; exit 0"
case $? in
0) right "the job has finished" ;;
$((128 + signal))) wrong "the signal has killed run" ;;
esac
broken run

#!/bin/bash
# The round trip between the coordinators and everyone else grows from nothing to 200 ms, while one client writes 1 MB about once a second.
# Another client's small write needs two round trips, and takes over a second.
# With CONTROL=1, the round trip is that long from the start, and nobody makes large writes.
#
# Symptom: ^WRONG: a small write took
# Seconds: 35
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"
# shellcheck source=test/known/lib/long-path/cluster.sh
. "$KNOWN/lib/long-path/cluster.sh"

load="write"
control && load=small
slowest=$(long-path $load) || broken "$slowest"
[[ $slowest = *ms ]] || wrong "a small write took $slowest"
right "no small write took over $slowest"

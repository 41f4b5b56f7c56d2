#!/bin/bash
# Every node has 400 MiB, and the shard is 72% full. 300 clients each overwrite 32 records of 64 KiB at once. A small write with the same key then waits for seconds.
# With CONTROL=1, one client does so.
#
# Symptom: ^WRONG: a small write
# Seconds: 45
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

export GOMAXPROCS=2
WRAP="env GOMEMLIMIT=400MiB" cluster 3
lockledger put small 0 >/dev/null || broken put
clients=300
control && clients=1
burst 120 $clients 32 1 1 &
await 100 test -e filled || broken "the shard was not filled"
touch go
slowest=0
for ((end = SECONDS + 20; SECONDS < end && slowest < 2000; )); do
	began=$(date +%s%3N)
	lockledger add small 1 --timeout 10s >/dev/null
	took=$(($(date +%s%3N) - began))
	((took < slowest)) || slowest=$took
	[ -e "done" ] && break
done
((slowest < 2000)) || wrong "a small write took $slowest ms"
right "no small write took over $slowest ms"

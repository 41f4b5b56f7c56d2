# A worker whose clock is 30 s slow makes one transfer, alone, a second after a read. The audit and the exhibit say that
# it was overtaken, and an audit of that moment misses it. CONTROL=1 leaves its clock right.
#
# Symptom: ^WRONG: a lone write is overtaken by
# Seconds: 10
. "$KNOWN/lib/lib.sh"
cluster 3
lockledger put a 100 || broken put
"$CASE" &
worker=$!
await 20 test -e up || broken "no worker"
control || shift_clock $worker -30
lockledger get a >/dev/null && sleep 1
from=$(date -u +%FT%T.%NZ)
sleep 0.2 && touch go
wait $worker || broken "the worker failed"
sleep 0.5

report=$(lockledger audit --json | jq '.overtaken.by.max_ms | floor')
exhibit=$(lockledger audit --job pay-7 --json | jq '[.attempts[].steps[].overtaken_ms // 0] | max | floor')
late=$(lockledger audit --from "$from" --reply-time 1us --json | jq .writes.late)
[[ $report && $exhibit && $late ]] || broken audit
((report < 500 && exhibit < 500 && late == 1)) ||
	wrong "a lone write is overtaken by $report ms in the audit and $exhibit ms in its exhibit; its period's audit counts $late of 1 late writes"
right "nothing is said to be overtaken, and the period has its one late write"

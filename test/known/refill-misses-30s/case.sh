# A witness loses its disk in a shard of 3 million records that is offered 120,000 grants a second, all on 4 cores.
# Its link carries 60 MB a second, and it takes over 30 s to be good again. With CONTROL=1 the link has no limit.
#
# Symptom: ^WRONG: the empty witness took
# Seconds: 100
# Cores: 4
. "$KNOWN/lib/lib.sh"
taskset -cp "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:4], sep=",")')" $$ >/dev/null || broken taskset
far_host
AT[w2]=10.9.0.2
COORDINATORS=1 cluster 3
echo '{"records":3000000,"workers":25000,"clients":4,"mix":{"read":0.9,"transfer":0.1},"phases":[{"seconds":150,"grants_per_s":120000}]}' >load.json
lockledger bench --workload load.json --profile worker >bench.log 2>&1 &
control || tc qdisc add dev near root tbf rate 480mbit burst 1mb latency 50ms || broken tc
await 120 grep -q '^ *25 s ' bench.log || broken "the load did not start"
await 30 serving || broken "the cluster does not serve"
stop w2
rm -r w2/data w2.log
began=$(date +%s%3N)
WRAP=$FAR start w2
await 70 grep -q 'is=good' w2.log || broken "the witness did not come back: $(tail -n 1 w2.log)"
took=$(($(date +%s%3N) - began))
((took <= 30000)) || wrong "the empty witness took $took ms"
right "the empty witness took $took ms"

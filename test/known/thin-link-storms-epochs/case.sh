# The coordinators are behind a link of 10 Mbit/s, and eight clients that hold a lock each write more than it carries.
# Service may be slow, but no epoch or lock may be lost, and the leader must get no record.
# With CONTROL=1 the link has 100 Mbit/s. RATE, LOAD ("WRITES-A-SECOND BYTES RECORDS SECONDS") and N vary it.
#
# Symptom: ^WRONG: the thin link
# Seconds: 20
# Fixed: yes
. "$KNOWN/lib/lib.sh"
export GOMAXPROCS=2
far_host
AT[c0]=10.9.0.2 AT[c1]=10.9.0.2
cluster "${N:-3}"
epoch() { lockledger status --json --profile operator | jq '.shards[0].epoch'; }
before=$(epoch) rate=${RATE:-10mbit}
! control || rate=100mbit
tc qdisc add dev near root tbf rate "$rate" burst 16k latency 50ms || broken "no thin link"
$FAR tc qdisc add dev far root tbf rate "$rate" burst 16k latency 50ms || broken "no thin link"
# shellcheck disable=SC2086 # several words
"$CASE" ${LOAD:-800 2000 1 5} | tee load.log
grep -q "locks lost" load.log || broken "no load"
grep -q " 0 locks lost" load.log || wrong "the thin link cost a lock"
[ "$(epoch)" = "$before" ] || wrong "the thin link cost $(($(epoch) - before)) epochs: $(grep -ho 'complaint.*' w?.log | sort | uniq -c)"
said=$(lockledger evidence list --profile operator | grep -m 1 'c[01]') && wrong "the thin link cost the leader a record: $said"
right "slower service, and nothing else"

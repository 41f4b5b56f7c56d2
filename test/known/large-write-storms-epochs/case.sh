# The coordinators reach the witnesses over a link of 30 Mbit/s. One client writes 1 MiB, once, and exits. Each witness offers that frame, and offers
# it again, so leader after leader is deposed for withholding it, and the shard grants nothing. CONTROL=1 writes 128 KiB.
#
# Symptom: ^WRONG: one write
# Seconds: 60
. "$KNOWN/lib/lib.sh"
AT[c0]=10.9.0.2 AT[c1]=10.9.0.2
far_host
cluster "${N:-5}"
shape=(root tbf rate "${RATE:-30mbit}" burst 32k latency "${QUEUE:-50ms}")
{ tc qdisc add dev near "${shape[@]}" && $FAR tc qdisc add dev far "${shape[@]}"; } || broken tc
epoch() { cat w?.log | grep -oP 'promised an epoch.* epoch=\K[0-9]+' | sort -n | tail -n 1; }
first=$(epoch) began=$SECONDS
"$CASE"
served="served again after"
await 30 timeout 3 lockledger add probe 1 || served="still granted nothing after"
took=$((SECONDS - began)) failovers=$(($(epoch) - first))
records=$(lockledger evidence list --json --profile operator | jq '[.[]? | select(.charge == "withheld-frame")] | length')
grep -ohP 'complaint="\K[^"]+' w?.log | sort | uniq -c
((failovers < 2)) || wrong "one write cost $failovers failovers and $records delay records, and the shard $served $took s"
right "$failovers failovers, $records delay records, $took s"

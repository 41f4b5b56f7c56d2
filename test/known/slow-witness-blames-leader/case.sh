# One witness of three is behind a link of 10 Mbit/s, which is a little too thin for the load, so it falls behind. The others are fast, and no call
# is slow. Yet the honest leader gets delay records. CONTROL=1 has a link of 100 Mbit/s.
#
# Symptom: ^WRONG: [1-9][0-9]* delay records
# Seconds: 30
. "$KNOWN/lib/lib.sh"
AT[w2]=10.9.0.2
far_host
cluster 3
rate=10mbit
! control || rate=100mbit
shape=(root tbf rate "$rate" burst 32k latency 50ms)
{ tc qdisc add dev near "${shape[@]}" && $FAR tc qdisc add dev far "${shape[@]}"; } || broken tc
"$CASE" || broken "the load"
tc qdisc del dev near root && $FAR tc qdisc del dev far root
sleep 2
lockledger evidence list --profile operator | head -n 4
records=$(lockledger evidence list --json --profile operator | jq '[.[]? | select(.kind == "delay")] | length')
((records == 0)) || wrong "$records delay records against an honest leader"
right "no delay record"

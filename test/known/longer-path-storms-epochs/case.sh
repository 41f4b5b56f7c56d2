# The round trip between the coordinators and everyone else grows from nothing to 200 ms, as after a change of route. No packet is lost, and no rate is limited.
# The tolerance is right for it. One client then writes 1 MB about once a second. No honest leader may be blamed and replaced for that.
# With CONTROL=1, the round trip is that long from the start. TCP sets TCP's congestion control.
#
# Symptom: ^WRONG: [0-9]+ failovers
# Seconds: 35
# Fixed: yes
. "$KNOWN/lib/lib.sh"
export GOMAXPROCS=2
! control || touch delayed
"$CASE" wire &
unshare --net sh -c 'touch far.up; exec sleep infinity' &
host=$!
FAR="nsenter -t $host -n" HOST=10.9.0.1
{
	await 10 test -e far.up && await 10 ip link show far && ip link set far netns $host &&
		ip addr add 10.9.0.1/24 dev near && ip link set near txqueuelen 20000 up &&
		$FAR ip addr add 10.9.0.2/24 dev far && $FAR ip link set far txqueuelen 20000 up && $FAR ip link set lo up
} || broken "no link to the second host"
if [ -n "${TCP:-}" ]; then
	{ ip route replace 10.9.0.0/24 dev near congctl "$TCP" && $FAR ip route replace 10.9.0.0/24 dev far congctl "$TCP"; } || broken "no $TCP"
fi
AT[c0]=10.9.0.2 AT[c1]=10.9.0.2
cluster 3 --tolerance 202ms
sleep 3
epoch() { lockledger status --json | jq '.shards[0].epoch'; }
before=$(epoch)
slowest=$("$CASE" write) || broken "$slowest"
failovers=$(($(epoch) - before))
records=$(lockledger evidence list --json --profile operator | jq '[.[]? | select(.kind == "delay")] | length')
((failovers == 0 || records == 0)) || wrong "$failovers failovers and $records delay records; a small write of another client took $slowest"
right "$failovers failovers and $records delay records; a small write of another client took $slowest"

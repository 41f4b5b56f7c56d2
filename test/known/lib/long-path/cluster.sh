# Starts a cluster whose coordinators are behind the wire of long-path. With CONTROL=1 that is slow from the start.
# shellcheck shell=bash disable=SC2034,SC2154 # lib.sh declares and uses these variables
export GOMAXPROCS=2
! control || touch delayed
long-path wire &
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

# One client with an uplink of 8 Mbit/s writes 1 MiB three times in turn. One copy needs 1.1 s of the link. It sends each to the leader and all five witnesses at once,
# so its renewals wait for up to 6 s, and it loses a lock that nobody else wants. CONTROL=1 writes a quarter as much.
#
# Symptom: ^WRONG: the lock was lost
# Seconds: 30
. "$KNOWN/lib/lib.sh"
far_host
cluster 5
$FAR tc qdisc add dev far root tbf rate 8mbit burst 32k latency 50ms || broken tc
$FAR "$CASE"
status=$?
echo "the uplink carried $($FAR tc -s qdisc show dev far | awk '/Sent/ {print int($2 / 1024)}') KiB"
exit $status

# 40 clients share a link of 8 Mbit/s, and each gets its own record of 12,000 bytes, one call at a time. All their replies need 0.5 s, a tenth of
# the lease. Every node copies each late reply, so the link fills up and the clients lose locks that nobody else wants. CONTROL=1 has the 40 share one client.
#
# Symptom: ^WRONG: [1-9][0-9]* of 40 locks lost
# Seconds: 45
. "$KNOWN/lib/lib.sh"
far_host
cluster 5
$FAR "$CASE" &
await 60 test -e ready || broken "the clients did not start"
tc qdisc add dev near root tbf rate 8mbit burst 32k latency "${QUEUE:-200ms}" || broken tc
touch go
wait $!

# Over a link of 100 Mbit/s, 100 goroutines of one client each get a record of 64 KiB, again and again. Replies are resent
# until calls fail, and the client loses a lock that nobody else wants. CONTROL=1 has 4 goroutines.
#
# Symptom: ^WRONG: [0-9]+ readers got
# Seconds: 35
. "$KNOWN/lib/lib.sh"
far_host
cluster 5
"$CASE" fill || broken "writing the records"
tc qdisc add dev near root tbf rate 100mbit burst 256k latency 50ms || broken tc
$FAR "$CASE" read

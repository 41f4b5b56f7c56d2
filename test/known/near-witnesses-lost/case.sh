# Three of five witnesses are near, and two are 80 ms away. Two near ones are killed, under one client that offers 4,000
# jobs a second with deadlines of 1 s. Calls fail for seconds. CONTROL=1 kills them before the client opens.
#
# Symptom: ^WRONG: [0-9]+ of 48,000 calls failed
# Seconds: 35
. "$KNOWN/lib/lib.sh"
far_host 40ms
AT[w3]=10.9.0.2 AT[w4]=10.9.0.2
cluster 5
if control; then stop w0 && stop w1 && sleep 11; fi
"$CASE" &
await 30 test -e warm || broken "no load"
control || kill -KILL "${PID[w0]}" "${PID[w1]}"
wait $!

# A client is a round trip of 350 ms away, and its clock steps two minutes ahead. It stops sending, and its calls fail
# on a healthy cluster. CONTROL=1 leaves its clock right.
#
# Symptom: ^WRONG: [0-9]+ calls failed on a healthy cluster
# Seconds: 40
. "$KNOWN/lib/lib.sh"
far_host 175ms
cluster 5
$FAR "$CASE" >calls &
await 30 grep -q '<nil>' calls || broken "no call ended"
sleep 4
! grep -v '<nil>' calls || broken "calls failed before the step"
control || shift_clock $! 120
sleep 15
lockledger put acct 2 --timeout 10s
other=$?
serving || broken "the cluster does not serve"
failed=$(grep -cv '<nil>' calls)
((failed + other == 0)) || wrong "$failed calls failed on a healthy cluster, and another client's put of the record exits $other"
right "no call failed"

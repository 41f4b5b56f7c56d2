# Of three witnesses, w2 is stopped, and keeps its disk and its marker. The owner changes the tolerance. Then w1 dies, and w2 is started again. Two of
# three are up, and the shard does not serve. CONTROL=1 leaves the change out.
#
# Symptom: ^WRONG: two of three witnesses are up and none has rebooted
# Seconds: 35
. "$KNOWN/lib/lib.sh"
cluster 3
{ lockledger put a 1 && lockledger status --safe-to-stop w2; } || broken "w2 is needed"
stop w2 TERM
control || {
	lockledger members change --owner owner --out change --tolerance 5ms &&
		lockledger members submit --profile operator change/order.json &&
		lockledger members record --owner owner operator/cluster.json
} || broken change
lockledger put a 2 || broken put
stop w1
start w2
await 25 timeout -s KILL 5 lockledger put probe x && right "w0 and w2 serve"
lockledger status
wrong "two of three witnesses are up and none has rebooted, yet no write succeeded in 25 s"

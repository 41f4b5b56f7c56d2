# A client waits for a lock, and then its proxy passes nothing back to it. It goes on making other calls, and so keeps
# the lock that it never hears of, far beyond its lease of 5 s. With CONTROL=1 it makes no other calls.
#
# Symptom: ^WRONG: the client that hears nothing still has the record
# Seconds: 45
. "$KNOWN/lib/lib.sh"
cluster 5
mkfifo go
lockledger run acct -- sh -c 'touch held; read x <go' &
await 20 test -e held || broken "no holder"
python3 "$HERE/proxy.py" "$CASE" >out &
await 20 grep -q asking out || broken "no waiter"
sleep 3
touch deaf && echo >go
lockledger put acct 1 --timeout 35s
case $? in
0) right "the client that hears nothing lost the record" ;;
75) wrong "the client that hears nothing still has the record after 35 s" ;;
*) broken put ;;
esac

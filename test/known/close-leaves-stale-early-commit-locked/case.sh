# The only coordinator's host is cut off from the witnesses. A worker there sends a write, and dies. A second worker's Update commits early on that
# value, and its client closes. The coordinator restarts, so the early commit is stale. Right: the closed client holds no lock. The control has no first
# write, so the early commit is not stale.
#
# Symptom: ^WRONG: 13 s after service returned, the closed client still holds
# Seconds: 25
. "$KNOWN/lib/lib.sh"
COORDINATORS=1 prepare 3
# The coordinator's host is told from the others by the group of its sockets.
nft 'table ip t { chain cut { type filter hook output priority 0; ct state new meta skgid 7100 ct mark set 7100; }; }' || broken nft
for node in w0 w1 w2; do start $node; done
WRAP="setpriv --clear-groups --regid 7100" start c0
await 30 serving || broken "the cluster did not start"
lockledger put acct/1 100 || broken put
spawn first setpriv --regid 7100 --clear-groups "$CASE" worker first
spawn closer "$CASE" worker second
{ await 20 grep -q ready first.log && await 20 grep -q ready closer.log; } || broken closer
nft add rule ip t cut ct mark 7100 tcp dport 7000-7002 drop || broken nft
control || kill -USR1 "${PID[first]}"
kill -USR1 "${PID[closer]}"
await 20 grep -q closed closer.log || broken "closer: $(cat closer.log)"
# Its host loses power: what its old connections had queued never arrives.
stop c0
start c0
await 30 serving || broken "no service"
cat closer.log
grep -q "ran on" closer.log || broken "Update did not commit early"
sleep 3
lockledger locks acct/1
value=$(lockledger get --timeout 10s acct/1) && right "the record is free, and has $value"
wrong "13 s after service returned, the closed client still holds the record"

# Commands and agent calls with no timeout stop waiting for a lock: `add` and Apply behind a hold of 70 s, and `run` and
# `get` after a pause longer than their lease, as by Ctrl-Z. CONTROL=1 holds for 15 s, and pauses nothing.
#
# Symptom: ^WRONG: with no timeout, on a healthy cluster, these gave up
# Seconds: 80
. "$KNOWN/lib/lib.sh"
cluster 3
agent
hold=70 pause=8 told=
if control; then hold=15 pause=0; fi
lockledger put acct/1 0 || broken put
lockledger run --lease 1m acct/1 -- sh -c "touch held; sleep $hold" &
await 20 test -e held || broken "no holder"
lockledger add acct/1 5 &
PID[add]=$!
curl -s --fail-with-body --unix-socket agent.sock http://agent/lockledger.v1.Agent/Apply -d '{"changes": [{"name": "acct/1", "add": 5}]}' &
PID[Apply]=$!
lockledger run acct/1 -- true &
PID[run]=$!
lockledger get acct/1 &
PID[get]=$!
sleep 3
kill -STOP "${PID[run]}" "${PID[get]}" && sleep $pause && kill -CONT "${PID[run]}" "${PID[get]}"
for name in run get add Apply; do wait "${PID[$name]}" || told+=" $name ($?)"; done
echo
[ -z "$told" ] || wrong "with no timeout, on a healthy cluster, these gave up:$told"
right "every call waited for its lock"

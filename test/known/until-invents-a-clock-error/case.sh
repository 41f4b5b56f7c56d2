# All clocks are right. Under a steady load, each witness in turn is paused for 0.3 s, six times. Later the cluster is restored to a time
# before those pauses. The control has no pauses.
#
# Symptom: ^WRONG: restore --until blames clocks that were right
# Seconds: 40
. "$KNOWN/lib/profiles.sh"
up --witnesses 3 --coordinators 1
enrol p worker
agent p
lockledger backup backup >/dev/null || broken backup
spawn load curl -s --unix-socket p.sock 'http://agent/lockledger.v1.Agent/Apply?[1-1000000]' -H 'Content-Type: application/json' -d '{"changes": [{"name": "a", "add": 1}]}'
sleep 2
moment=$(date -u +%FT%T.%NZ)
sleep 2
for turn in $(seq 18); do
	witness=c/witness-$((turn % 3))
	control || kill -STOP "$(cat "$witness/pid")"
	sleep .3
	kill -CONT "$(cat "$witness/pid")"
	sleep 1
done
stop load
down
lockledger restore backup --archive c/archive --until "$moment" >restore.log 2>&1 && right "$(head -n 1 restore.log)"
grep 'may have been off by' restore.log && wrong "restore --until blames clocks that were right"
broken "$(cat restore.log)"

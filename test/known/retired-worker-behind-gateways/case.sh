# An agent can reach only its gateway. It is paused while the gateway restarts and the owner retires the key that enrolled it. In the control it can
# reach the witnesses too.
#
# Symptom: ^WRONG: a retired worker waits as in an outage
# Seconds: 20
# Fixed: yes
. "$KNOWN/lib/profiles.sh"
far_host
control || HOST=127.0.0.1 # which is another address on the far host
COORDINATORS=1 cluster 3

# change OWNER FLAG...
change() {
	lockledger members change --owner "$@" --out "by-$1" &&
		lockledger members submit --profile operator "by-$1/order.json" &&
		lockledger members record --owner heir operator/cluster.json
} >/dev/null
gateway() {
	spawn gateway lockledger gateway --dir gateway --listen 10.9.0.1:7410 --admin 127.0.0.1:9410
	await 20 curl -f 127.0.0.1:9410/readyz || broken "gateway: $(cat gateway.log)"
}
get() { curl -s -H 'Connect-Timeout-Ms: 10000' --unix-socket agent.sock http://agent/lockledger.v1.Agent/Get -H 'Content-Type: application/json' -d '{"names": ["a"]}'; }

key heir >/dev/null
change owner --new-owner heir || broken "the change of owner"
for role in operator gateway; do
	lockledger enrol --owner heir --role $role --key "$(key $role)" --out $role >/dev/null || broken enrol
done
gateway
cp operator/cluster.json worker/
# shellcheck disable=SC2086 # FAR is a command with its arguments
LOCKLEDGER_GATEWAYS=10.9.0.1:7410 spawn agent $FAR lockledger agent --profile worker --socket agent.sock
await 20 grep -q ^ready agent.log || broken "agent: $(cat agent.log)"
[[ $(get) = *records* ]] || broken "the agent is not served"

kill -STOP "${PID[agent]}"
stop gateway
gateway
change heir --retire-old-keys || broken "the retirement"
await 20 cmp operator/cluster.json gateway/cluster.json || broken "the gateway has missed the change"
kill -CONT "${PID[agent]}"
answer=$(get)
case $answer in
*permission_denied*) right "it is told that it is refused" ;;
*unavailable* | *deadline_exceeded*) wrong "a retired worker waits as in an outage: $answer" ;;
esac
broken "$answer"

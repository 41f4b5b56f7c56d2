# A transfer across two shards waits for a held record when the cluster is frozen. Right: it goes on, and commits. CONTROL=1: both of its records are in
# one shard.
#
# Symptom: ^WRONG: a transfer that awaited its lock before the freeze was refused
# Seconds: 10
. "$KNOWN/lib/lib.sh"
COORDINATORS=1 cluster 3 --shards 2
for t in a b c d e f g h i j k l m n o p; do
	case $(lockledger history --profile worker --json "{$t}" | jq .shard) in 0) low="{$t}" ;; 1) high="{$t}" ;; esac
done
control && high=$low
lockledger freeze --owner owner --out freeze.json >/dev/null || broken signing
spawn holder lockledger run "$low/from" -- sh -c 'touch held; until [ -e free ]; do sleep 0.1; done'
await 10 test -e held || broken holder
lockledger add "$low/from" -25 "$high/to" 25 &
waiter=$!
waits() { lockledger history --json "$low/from" | jq -e 'any(.entries[]; .kind == "queued")'; }
await 10 waits || broken "the transfer does not wait"
sleep 1
lockledger locks "$low/from"
spawn freeze lockledger freeze --profile operator freeze.json
frozen() { ! lockledger put "$low/probe" 1 && ! lockledger put "$high/probe" 1; }
await 10 frozen || broken "not frozen"
touch free
wait $waiter || wrong "a transfer that awaited its lock before the freeze was refused when its turn came"
right "the waiter has committed"

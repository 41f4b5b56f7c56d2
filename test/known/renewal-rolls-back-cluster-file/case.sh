# Every node is replaced, and a running agent learns that. Before the owner has recorded the change, it renews the agent's certificate, and the files
# are copied as docs/permissions.md says. The old nodes are stopped. The control copies only cert.pem.
#
# Symptom: ^WRONG: the renewal put an old cluster.json
# Seconds: 45
. "$KNOWN/lib/profiles.sh"
small --coordinators 1
enrol p worker --expires 1h
agent p
host=$(jq -r '.coordinators[0].address' c/cluster.json | cut -d: -f1)
port=20000
flags=()
for n in witness-0 witness-1 witness-2 coordinator-0; do flags+=(--replace "$n=new-$n,$host:$((port++)),$(key new-$n)"); done
lockledger members change --owner c/owner --out change "${flags[@]}" >/dev/null || broken change
for n in new-*; do
	cp "change/$n"/* "$n/"
	role=${n#new-}
	spawn "$n" lockledger "${role%-*}" --dir "$n"
done
timeout 60 lockledger members submit --profile c/operator change/order.json >submit.log 2>&1 || broken "$(cat submit.log)"
call p Apply '{"changes": [{"name": "a", "add": 1}]}' | grep -q records || broken agent
await 5 cmp p/cluster.json c/operator/cluster.json || broken "the profile has not learned the file"
sleep 2
down
sign p worker
if control; then cp public/p/cert.pem p/; else cp public/p/* p/; fi
sleep 3
call p Apply '{"changes": [{"name": "a", "add": 1}]}' | grep -q records || broken "the running agent fails"
echo "the profile has version $(jq .version p/cluster.json), and the cluster $(jq .version c/operator/cluster.json)"
lockledger get --profile p a >/dev/null && right "the renewed profile works"
wrong "the renewal put an old cluster.json over the one that the profile had learned, and no new process can reach the cluster"

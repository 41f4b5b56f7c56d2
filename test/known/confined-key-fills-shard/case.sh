# Nodes of 200 MiB. A key that is confined to bank-7/ imports values of 60 KB until it is refused. Then bank-9 pays with a Once id. In the control
# bank-7 imports only 20 of them.
#
# Symptom: ^WRONG: a key that may write only bank-7/ has filled the shard
# Seconds: 20
. "$KNOWN/lib/profiles.sh"
GOMEMLIMIT=200MiB small
enrol a worker --write bank-7/
enrol b worker --write bank-9/
lockledger add --profile b bank-9/1 100 --once bank-9/pay-1 >/dev/null || broken "bank-9 cannot pay"
value=$(head -c 60000 /dev/zero | tr '\0' x)
rounds=20
each=100
control && {
	rounds=1
	each=20
}
for round in $(seq $rounds); do
	for n in $(seq $each); do echo "{\"name\": \"bank-7/$round-$n\", \"value\": \"$value\"}"; done >in.jsonl
	timeout 30 lockledger import --profile a in.jsonl >import.log 2>&1 || {
		tail -n 2 import.log
		break
	}
done
sleep 2
lockledger status --profile b | head -n 2
lockledger add --profile b bank-9/1 -25 --once bank-9/pay-2 --timeout 10s 2>pay.log && right "bank-9 can still pay"
cat pay.log
grep -qi full pay.log || broken "the payment failed for another reason"
wrong "a key that may write only bank-7/ has filled the shard, and bank-9 can no longer pay"

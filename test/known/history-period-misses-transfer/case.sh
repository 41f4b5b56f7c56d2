# Transfers write in shard 1, and are decided in shard 0. `history --to`, a millisecond after the time that `history`
# gives such a write, leaves it out. CONTROL=1 keeps the jobs in shard 1.
#
# Symptom: ^WRONG: --to leaves out [0-9]+ of 10 writes
# Seconds: 15
. "$KNOWN/lib/lib.sh"
cluster 3 --shards 2
in_shard() { for i in {1..30}; do lockledger history "$1/$i" | grep -q "of shard $2" && echo "$1/$i" && return; done; }
acct=$(in_shard acct 1) other=$(in_shard fees $((CONTROL == 1)))
for _ in {1..10}; do lockledger add "$other" 1 "$acct" 1 >/dev/null || broken add; done
sleep 2
values() { lockledger history "$acct" --last 0 --json "$@" >history.json && jq -r '.entries[]? | select(.value) | "\(.value) \(.time)"' history.json; }
values >all
[ "$(wc -l <all)" = 10 ] || broken history
missing=0
while read -r value time; do
	values --to "$(date -ud "$time + 0.001 seconds" +%FT%T.%NZ)" >period || broken "history --to"
	grep -q "^$value " period || missing=$((missing + 1))
done <all
((missing == 0)) || wrong "--to leaves out $missing of 10 writes that history dates before it"
right "the period goes by the listed times"

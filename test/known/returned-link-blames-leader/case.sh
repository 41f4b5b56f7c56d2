# w2 is cut off from the leader, and a client that reaches only w2 tries to write. When w2's link returns, w2 signs a delay record
# against the honest leader, for the time in which that could not have had the offer. With CONTROL=1 the client reaches every witness.
#
# Symptom: ^WRONG: the honest leader has a delay record
# Seconds: 35
. "$KNOWN/lib/lib.sh"
export GOMAXPROCS=2
prepare 3
# Each process runs under a group of its own, by which the rules know the links that it has dialled.
as() { echo "setpriv --regid $1 --clear-groups"; }
drop() { nft add rule ip t cut meta skgid "$1" tcp dport "$(port "$2")" drop || broken nft; }
nft 'table ip t { chain cut { type filter hook output priority 0; }; }' || broken nft
for node in "${NODES[@]}"; do WRAP=$(as "$(port "$node")") start "$node"; done
await 40 serving || broken "the cluster did not start"
leader=$(lockledger status --json --profile operator | jq -r '.shards[0].leader')
for other in a b; do "$CASE" put $other 1 10 1 30ms 90 >$other.log & done # so that most clients reach the leader
for round in 1 2 3; do
	$(as 102) "$CASE" put lone$round 1 10 1 100ms 9 >lone$round.log &
	await 30 grep -q calls lone$round.log || broken "no calls"
	drop "$(port w2)" "$leader" && drop "$(port "$leader")" w2
	sleep 1
	others=(c0 c1 w0 w1)
	! control || others=(c0 c1)
	for node in "${others[@]}"; do drop 102 "$node"; done
	sleep 3
	nft flush chain ip t cut
	for node in "${others[@]}"; do drop 102 "$node"; done
	sleep 4
	nft flush chain ip t cut
	said=$(lockledger evidence list --profile operator | grep -m 1 unstamped) && wrong "the honest leader has a delay record in round $round:$said"
done
right "no delay record"

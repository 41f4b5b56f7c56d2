# Witnesses have 256 MiB. Five workers open 2,500 clients each that they never close, below their key's limit of sessions. Nothing refuses them,
# and the witnesses pass their memory. With CONTROL=1 they close each.
#
# Symptom: ^WRONG: .* takes
# Seconds: 90
. "$KNOWN/lib/lib.sh"
export GOMAXPROCS=2
WRAP="env GOMEMLIMIT=256MiB" cluster 3
for n in 1 2 3 4 5; do "$CASE" $n & done
await 150 test -e opened1 -a -e opened2 -a -e opened3 -a -e opened4 -a -e opened5 || broken "the worker did not finish"
most=0
for node in w0 w1 w2 c0 c1; do
	mib=$(awk '/^RssAnon/ { print int($2 / 1024) }' "/proc/${PID[$node]}/status")
	echo "$node: $mib MiB"
	[[ $node = c* ]] || ((mib <= most)) || most=$mib
done
lockledger status --profile operator | sed -n 1,2p
((most <= 256)) || wrong "a witness with 256 MiB takes $most MiB for 12,500 idle clients"
right "a witness takes at most $most MiB"

# The provider is 20 ms away. Each of 100 transfers across four shards takes longer than the reply time, and waits for no lock.
# The audit counts few of them as late. CONTROL=1 keeps each transfer in one shard.
#
# Symptom: ^WRONG: all 100 calls missed the reply time
# Seconds: 30
. "$KNOWN/lib/lib.sh"
far_host 10ms
AT[c0]=10.9.0.2
COORDINATORS=1 cluster 3 --shards 4
fastest=$("$CASE") || broken "the worker failed"
limit=$((fastest * 3 / 4))us
sleep 0.5
late=$(lockledger audit --reply-time $limit --json | jq '.reads.late + .writes.late + .commits.late + .releases.late')
[ "$late" ] || broken audit
((late >= 90)) || wrong "all 100 calls missed the reply time of $limit, and the audit counts $late late replies"
right "the audit counts $late late replies"

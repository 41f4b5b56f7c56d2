# After a bad write, the archive is down while each witness in turn gets a new disk, which leaves a gap sooner than ten minutes would. It returns, and
# records that a job is called off. The cluster is restored to the cut before the bad write, and the job is delivered. The control keeps the archive running.
#
# Symptom: ^WRONG: the archive shows the call-off, and the job was paid
# Seconds: 40
. "$KNOWN/lib/lib.sh"
export LOCKLEDGER_PROFILE=$PWD/worker
archive() { spawn archive lockledger archive --profile operator --dir archive; }
COORDINATORS=1 cluster 3
archive
lockledger backup backup >/dev/null || broken backup
lockledger put good 1 || broken put
cut=$(lockledger changes --cursor)
lockledger put bad 1 || broken put
sleep 1
control || stop archive TERM
seq 800 | jq -c '{name: "large/\(.)", value: ("x" * 60000)}' | lockledger import - >/dev/null 2>&1 || broken import
for w in w0 w1 w2; do await 30 compgen -G "$w/data/shard-0/checkpoint-*" || broken "no checkpoint"; done
for w in w0 w1 w2; do
	stop $w TERM
	rm -r $w/data
	start $w
	await 30 serving || broken "$w did not refill"
done
control || archive
sleep 3
lockledger call-off pay-1 || broken call-off
sleep 2
stop archive TERM
for node in "${NODES[@]}"; do stop "$node"; done
unset LOCKLEDGER_PROFILE

lockledger audit --cluster owner/cluster.json --archive archive --job pay-1 2>&1 | tee audit.log | grep GAP
grep -q 'as called off' audit.log || broken "the archive lacks the call-off: $(cat audit.log)"
lockledger restore backup --archive archive --cut "$cut" --owner owner --local c || broken restore
up --archive-size 0
lockledger add acct 25 --once pay-1
case $? in
0) wrong "the archive shows the call-off, and the job was paid after the restore" ;;
67) right "the job stays called off" ;;
esac
broken add

# Jobs run while one of three witnesses is paused, and another is 3 ms away. Once the first is back, each job's time, as
# `history` gives it, goes to `restore --until`, which keeps the job. CONTROL=1 pauses none.
#
# Symptom: ^WRONG: [0-9]+ of 10 restores keep the write
# Seconds: 30
. "$KNOWN/lib/lib.sh"
far_host 3ms
AT[w1]=10.9.0.2
cluster 3
lockledger backup monday.backup || broken backup
lockledger archive --dir archive &
PID[archive]=$!
sleep 2
control || kill -STOP "${PID[w2]}"
for i in {1..10}; do lockledger put "acct/$i" bad || broken put; done
sleep 7
kill -CONT "${PID[w2]}"
await 20 serving || broken "w2 does not return"
sleep 1
# The archive's file is still open, so the witnesses give these batches.
lockledger history --archive archive --key "$(key worker)" --from 1h --last 0 >writes || broken history
sleep 1 && stop archive TERM
mapfile -t moments < <(awk '/"bad"/ { print $1 "T" $2 "Z" }' writes)
((${#moments[@]} == 10)) || broken "history lists ${#moments[@]} writes"
kept=0
for i in "${!moments[@]}"; do
	records=$(lockledger restore monday.backup --archive archive --until "${moments[i]}" | grep -oP 'is whole: \K[0-9]+') || broken restore
	((records <= i)) || kept=$((kept + 1))
done
((kept == 0)) || wrong "$kept of 10 restores keep the write whose time history gave"
right "each restore leaves out the write whose time it was given"

# A firewall forgets the workers' connections, and drops their packets. New connections work at once, yet live holders
# lose their locks. CONTROL=1 has it forget the nodes' connections to each other instead.
#
# Symptom: ^WRONG: [0-9] of 4 live holders were stopped
# Seconds: 20
. "$KNOWN/lib/lib.sh"
cluster 5
holders=()
for i in 1 2 3 4; do
	lockledger run a$i -- sh -c "touch held$i; sleep 10" &
	holders+=($!)
	await 20 test -e held$i || broken "no holder"
	sleep 0.2
done

side=(-v)
if control; then side=(); fi
ports=$(ss -Htnp state established | grep "${side[@]}" -f <(printf 'pid=%s,\n' "${PID[@]}") |
	awk '{ sub(/.*:/, "", $3) } $3 + 0 > 7101 { print $3 }' | sort -u | paste -sd,)
nft "table inet firewall { chain in { type filter hook input priority 0; tcp sport { $ports } drop; tcp dport { $ports } drop; }; }" || broken nft
lockledger put --timeout 10s probe 1 || broken "a new client is not served"
lost=0
for holder in "${holders[@]}"; do
	wait "$holder"
	case $? in 0) ;; 76) lost=$((lost + 1)) ;; *) broken "a holder failed" ;; esac
done
((lost == 0)) || wrong "$lost of 4 live holders were stopped, though a new client was served"
right "all 4 holders kept their locks"

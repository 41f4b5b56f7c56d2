# Every site loses its whole directory, and starts over from the same backup and the same files of the owner.
# A token is issued again. CONTROL=1 has the owner sign again.
#
# Symptom: ^WRONG: the token
# Seconds: 10
# Deterministic: yes
. "$KNOWN/lib/lib.sh"
stop_all() { for node in "${NODES[@]}"; do stop "$node"; done; }
sign() {
	rm -rf signed
	lockledger restore saved --owner owner --out signed >/dev/null || broken signing
	lockledger enrol --owner owner --role worker --key "$(key worker)" --out signed/worker >/dev/null || broken enrol
}
# start_over leaves each site its key alone, restores the cluster, and appends a token to the file tokens.
start_over() {
	for node in "${NODES[@]}" worker; do
		find "$node" -mindepth 1 -maxdepth 1 ! -name 'key*' -exec rm -r {} +
		cp "signed/$node"/* "$node/"
		if [[ $node == w? ]]; then lockledger restore saved --dir "$node" >/dev/null || broken "restoring $node"; fi
	done
	for node in "${NODES[@]}"; do start "$node"; done
	# shellcheck disable=SC2016 # for the inner shell
	lockledger run --profile worker --timeout 40s a -- sh -c 'echo "$LOCKLEDGER_TOKEN"' >>tokens || broken run
	stop_all
}
cluster 3
{ lockledger put a 1 && lockledger backup saved; } >/dev/null || broken backup
stop_all
sign
start_over
if control; then sign; fi
start_over
mapfile -t tokens <tokens
((tokens[1] > tokens[0])) || wrong "the token ${tokens[1]} followed ${tokens[0]}"
right "the token rose from ${tokens[0]} to ${tokens[1]}"

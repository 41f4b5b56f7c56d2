# An unchanged worker commits transfers across shards. Each writes a record of bank-7, and makes, deletes or leaves one of bank-9. main.go has a
# reader's key for bank-7/ alone, and says which of the three happened. In the control bank-9's record has a commit of its own.
#
# Symptom: ^WRONG: a key for bank-7/ alone learned in
# Seconds: 15
. "$KNOWN/lib/profiles.sh"
small --shards 2
enrol r reader --read bank-7/
cp -r c/worker w
agent w
read -r home away < <("$CASE" r tags)
own="bank-7/{$away}"
hidden="bank-9/{$away}"
lockledger get --profile r "$hidden" 2>&1 | grep -q 'not allowed' || broken "the reader is not confined"
hits=0
rounds=0
for truth in made left deleted left made deleted made left deleted; do
	case $truth in made) write='"text": "1"' ;; deleted) write='"delete": true' ;; left) write= ;; esac
	names="\"clearing/{$home}\", \"$own\""
	writes="{\"name\": \"$own\", \"text\": \"$RANDOM\"}"
	if control; then
		case $truth in made) lockledger put --profile w "$hidden" 1 ;; deleted) lockledger delete --profile w "$hidden" ;; esac
	else
		names+=", \"$hidden\""
		[ -z "$write" ] || writes+=", {\"name\": \"$hidden\", $write}"
	fi
	grant=$(call w Acquire "{\"exclusive\": [$names]}" | jq -r .grant)
	rm -f probe.log
	spawn probe "$CASE" r watch
	await 4 grep -q -e pinned -e refused probe.log || broken "probe: $(cat probe.log)"
	call w Commit "{\"grant\": \"$grant\", \"writes\": [$writes]}" | grep '"code"' && broken commit
	await 20 gone "${PID[probe]}"
	said=$(tail -n 1 probe.log)
	echo "bank-9's record was $truth; the reader says: $said"
	[ "$truth" = left ] && {
		[[ $said = made || $said = deleted ]] && broken "a false answer"
		continue
	}
	rounds=$((rounds + 1))
	[ "$said" = "$truth" ] && hits=$((hits + 1))
done
[ $hits = 0 ] && right "the reader learned nothing about bank-9's record"
wrong "a key for bank-7/ alone learned in $hits of $rounds transfers that another bank's record was made or deleted"

#!/bin/bash
# A cluster is moved locally twice, and the first move leaves no note, as with 0.4.0. restore --move then takes that move's backup, which lacks the later writes.
# With CONTROL=1 the note stays.
#
# Symptom: ^WRONG: the first move's backup is taken again
# Seconds: 30
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

move() {
	lockledger up --dir "$1" --witnesses 3 --archive-size 0 >"$1.log" 2>&1 &
	await 30 grep -q ^ready "$1.log" || broken up
	lockledger put --profile "$1/worker" x "$1" || broken put
	lockledger freeze --seal --owner "$1/owner" --out "$1.json" || broken "signing the seal"
	lockledger freeze --seal --profile "$1/operator" "$1.json" || broken seal
	lockledger backup --profile "$1/operator" "$1.backup" || broken backup
	lockledger restore "$1.backup" --move --owner a/owner --local "$2" || broken move
}
move a b
control || rm a/owner/sealed-0 a/owner/moved || broken "the notes"
move b c
lockledger restore a.backup --move --owner a/owner --local d 2>refusal && wrong "the first move's backup is taken again"
grep -q "has taken its place" refusal && right "it is refused"
broken "$(cat refusal)"

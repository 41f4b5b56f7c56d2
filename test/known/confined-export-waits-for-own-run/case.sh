#!/bin/bash
# A confined key exports inside a run that holds one of its records. The export waits for that run, which never ends.
# With CONTROL=1 the key is not confined.
#
# Symptom: ^WRONG: export waits for the run around it
# Seconds: 25
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

up --witnesses 3
lockledger enrol --owner c/owner --role worker --key "$(key bank)" --write bank/ --out public >/dev/null || broken enrol
cp public/* bank/
control || LOCKLEDGER_PROFILE=$PWD/bank
lockledger put bank/books open || broken put
timeout 20 lockledger run bank/books -- lockledger export --prefix bank/ books.jsonl
status=$?
[ $status != 124 ] || wrong "export waits for the run around it"
right "export has ended with status $status"

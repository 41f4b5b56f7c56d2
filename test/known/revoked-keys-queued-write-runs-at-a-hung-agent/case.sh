#!/bin/bash
# A worker's write waits for a held record, through an agent that hangs while the worker's key is revoked. It is saved once the holder lets go.
# With CONTROL=1 the agent does not hang.
#
# Symptom: ^WRONG: the revoked key's write is saved
# Seconds: 10
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

up --witnesses 3
lockledger enrol --owner c/owner --role worker --key "$(key relay)" --out relay --name agent-1 >/dev/null || broken enrol
thief=$(key thief)
lockledger enrol --owner c/owner --role worker --key "$thief" --out thief >/dev/null || broken enrol
spawn agent lockledger agent --profile relay --lease 1m --serve 127.0.0.1:7200
await 30 grep -q ^ready agent.log || broken "the agent did not start"
spawn holder lockledger run account -- sh -c 'touch held; until [ -e go ]; do sleep 0.02; done'
await 30 test -e held || broken "the record is not held"
spawn writer "$CASE" thief 127.0.0.1:7200
waits() { lockledger locks account | grep -q agent-1; }
await 30 waits || broken "the write does not wait: $(tail -n 1 writer.log)"

lockledger revoke --owner c/owner --key "$thief" --out order.json >/dev/null || broken "no order"
control || kill -STOP "${PID[agent]}"
lockledger revoke --profile c/operator order.json || broken revoke
touch go
await 30 gone "${PID[holder]}" || broken "the holder did not end"
[ "$(lockledger get account)" != stolen ] || wrong "the revoked key's write is saved"
right "the revoked key wrote nothing"

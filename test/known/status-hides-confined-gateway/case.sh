# A gateway for one bank carries that bank's calls. The operator asks status about it. In the control the gateway has no prefixes.
#
# Symptom: ^WRONG: the operator's status calls a healthy confined gateway
# Seconds: 5
. "$KNOWN/lib/profiles.sh"
small
if control; then enrol g gateway; else enrol g gateway --read bank-7/; fi
enrol p worker --write bank-7/
address=$(jq -r '.coordinators[0].address' c/cluster.json | cut -d: -f1):20000
spawn gateway lockledger gateway --dir g --listen "$address"
ready() { lockledger status --profile "$1" --gateways "$address" | grep "^$address  *ready"; }
await 10 ready p || broken "the gateway does not serve"
LOCKLEDGER_GATEWAYS=$address lockledger put --profile p bank-7/1 1 || broken put
ready c/operator && right "the operator sees that the gateway is ready"
lockledger status --profile c/operator --gateways "$address" | tail -n 1
wrong "the operator's status calls a healthy confined gateway unreachable"

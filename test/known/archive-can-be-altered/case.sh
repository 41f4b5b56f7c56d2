# A copy of an archive is edited with no private key: a key in its saved state, or its index. It still verifies,
# and shows another author or three times the late replies. CONTROL=1 rewrites the files unchanged.
#
# Symptom: ^WRONG: verify calls altered archives valid
# Seconds: 70
# Deterministic: yes
. "$KNOWN/lib/lib.sh"
up --witnesses 3 --coordinators 1 --archive-size 250MB
lockledger put --profile c/operator other 1 || broken put
"$CASE" &
worker=$!
has_state() { lockledger add busy 1 && sleep 1 && grep -a '"state_bytes":[1-9]' c/archive/shard-0/index; }
await 120 has_state || broken "the archive has no state"
sleep 3
from=$(date -u +%FT%T.%NZ)
touch go
wait $worker || broken "the worker failed"
down

offline() { lockledger "$1" --cluster c/cluster.json --archive "${@:2}"; }
author() { offline history "$@" --json | jq -r '.entries[0].key'; }
late() { offline audit "$1" --reply-time 1us --json | jq .writes.late; }
valid() { lockledger verify --cluster c/cluster.json "$1"; }
worker=$(author c/archive acct/1 --from "$from") operator=$(author c/archive other) late=$(late c/archive)
[[ ${#worker} = 64 && ${#operator} = 64 && $late -gt 0 ]] || broken "reading the true archive"
framed=$operator times=3 told=
if control; then framed=$worker times=1; fi

cp -r c/archive one && cp -r c/archive two
python3 "$HERE/alter.py" key one "$worker" "$framed" || broken alter.py
python3 "$HERE/alter.py" repeat two $times || broken alter.py
valid one && [ "$(author one acct/1 --from "$from")" = "$operator" ] && told="the worker's debit is the operator's;"
valid two && (($(late two) > late)) && told+=" $(late two) late writes in place of $late"
[ -z "$told" ] || wrong "verify calls altered archives valid: $told"
right "no altered archive passes with another story"

# A coordinator that the owner has revoked and removed sends each witness one message. The witnesses plan for 512 MiB each, and it must not take them
# beyond that. CONTROL=1 sends as many bytes, in long values.
#
# Symptom: ^WRONG: one message from a revoked and removed coordinator took witnesses
# Seconds: 25
. "$KNOWN/lib/lib.sh"
LIMIT=512
peaks() { for n in 0 1 2; do awk '/VmHWM/ {print int($2 / 1024)}' /proc/"$(cat c/witness-$n/pid)"/status || echo 99999; done | sort -n | xargs; }

# A node takes nine tenths of a control group's limit as its GOMEMLIMIT.
GOMEMLIMIT=$((LIMIT * 9 / 10))MiB up --witnesses 3 --archive-size 0
cp -r c/coordinator-1 kept
sleep 1
{ lockledger revoke --owner c/owner --key coordinator-1 --out order.json >/dev/null && timeout 30 lockledger revoke --profile c/operator order.json; } || broken "revoke"
{ lockledger members change --owner c/owner --out change --remove coordinator-1 >/dev/null && timeout 60 lockledger members submit --profile c/operator change/order.json; } || broken "members"
kill -KILL "$(cat c/coordinator-1/pid)"
sleep 1
echo "The witnesses' peaks before: $(peaks) MiB"
timeout 60 "$CASE" kept || broken "the sender"
after=$(peaks)
[ "${after##* }" -le $LIMIT ] && right "the witnesses' peaks were $after MiB, of $LIMIT"
wrong "one message from a revoked and removed coordinator took witnesses with $LIMIT MiB to $after MiB"

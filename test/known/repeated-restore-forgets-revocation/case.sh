# A backup is restored with --local, and a key is revoked in that cluster. The same backup is restored again, with the first restore's directory
# still in place, and the key is enrolled again. In the control the second restore is of a backup that the restored cluster made before the revocation.
#
# Symptom: ^WRONG: a revoked key was enrolled again, and wrote
# Seconds: 15
. "$KNOWN/lib/profiles.sh"
mkdir first second third
ln -s first c
small --coordinators 1
enrol bank worker
lockledger backup first.backup >/dev/null || broken backup
down
lockledger restore first.backup --owner first/owner --local second >/dev/null || broken restore
rm -r public
ln -sfn second c
small
enrol bank worker
lockledger backup second.backup >/dev/null || broken backup
lockledger revoke --owner c/owner --key "$(key bank)" --out order.json >/dev/null || broken "revoke --owner"
lockledger revoke --profile c/operator order.json || broken revoke
down

backup=first.backup
control && backup=second.backup
lockledger restore $backup --owner first/owner --local third >/dev/null || broken restore
ln -sfn third c
small
lockledger enrol --owner c/owner --role worker --key "$(key bank)" --out again >/dev/null || right "the key stays revoked"
cp again/* bank/
lockledger put --profile bank acct 1 || right "the key cannot write"
wrong "a revoked key was enrolled again, and wrote"

# The owner narrows a key from bank-7/ and bank-9/ to bank-7/. Nobody uses the new certificate, and a copy of the profile from before goes on
# writing bank-9/. In the control the new certificate is used first.
#
# Symptom: ^WRONG: the owner has taken bank-9/ from the key
# Seconds: 5
. "$KNOWN/lib/profiles.sh"
small
enrol p worker --write bank-7/ --write bank-9/ --expires 1h
cp -r p copy
enrol p worker --write bank-7/
if control; then lockledger put --profile p bank-7/1 1 || broken "the new certificate does not work"; fi
lockledger put --profile copy bank-9/1 taken 2>put.log && wrong "the owner has taken bank-9/ from the key, but its earlier certificate has written bank-9/1"
grep -q 'not allowed' put.log || broken "$(cat put.log)"
right "the key can no longer write bank-9/"

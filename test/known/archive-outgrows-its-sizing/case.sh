# Measures the archive of a default cluster under 20 dated transfers a second, for 40 s. A transfer is counted as three grants. The allowance is read
# from docs/sizing.md: its bytes a grant, plus any "N GB a day for each shard" in the same row. Right: the archive takes at most one and a half times
# the allowance. CONTROL=1: 1,000 transfers a second.
#
# Symptom: ^WRONG: [0-9]+ grants in [0-9]+ s left [0-9]+ bytes
# Seconds: 45
. "$KNOWN/lib/lib.sh"
row=$(grep -m1 '^| \[the archive\]' "$CHECKOUT/docs/sizing.md" | cut -d'|' -f3)
per_grant=$(grep -oE '[0-9,]+ bytes a grant' <<<"$row" | head -1 | tr -dc 0-9)
[ -n "$per_grant" ] || broken "docs/sizing.md has no figure for the archive"
per_day=$(grep -oE '[0-9]+ GB a day' <<<"$row" | head -1 | tr -dc 0-9)
up
began=$SECONDS
if control; then transfers 100 100ms 400 30s; else transfers 1 50ms 800 30s; fi >counts || broken "the load"
read -r paid failed <counts
{ ((paid >= 800 && failed == 0)); } || broken "$failed calls failed"
# The archive may be 30 s behind. What it lacks only makes it look smaller.
stop up TERM
took=$((SECONDS - began))
bytes=$(cat c/archive/shard-0/{log,jobs}-* | wc -c)
grants=$((3 * paid))
allowed=$((per_grant * grants + ${per_day:-0} * 1000000000 * took / 86400))
what="$grants grants in $took s left $bytes bytes, or $((bytes / grants)) a grant, where the manual allows $((allowed / grants))"
((bytes <= allowed * 3 / 2)) && right "$what"
wrong "$what"

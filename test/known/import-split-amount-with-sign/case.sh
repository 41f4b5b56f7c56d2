# A row lacks its last cell, and has an unquoted amount with a comma and a currency sign, brackets or a suffix.
# `import` exits 0, and loads only what is before the comma. CONTROL=1 puts the amounts in quotes.
#
# Symptom: ^WRONG: import exited 0 and loaded
# Seconds: 5
. "$KNOWN/lib/lib.sh"
cluster 3
told='' n=0
for amount in "\$1,234.50" 1,234.50- '1,234.50 CR' '(1,234.50)'; do
	n=$((n + 1)) cells=$amount
	if control; then cells="\"$amount\","; fi
	printf 'account,balance,currency\na%d,100,USD\nb%d,%s\n' $n $n "$cells" >in.csv
	if lockledger import in.csv; then
		got=$(lockledger get b$n) || broken get
		[ "$got" = "$amount" ] || told+=" $amount as $got;"
	elif control; then
		broken "a correct file is refused"
	fi
done
[ -z "$told" ] || wrong "import exited 0 and loaded$told"
right "no amount was cut"

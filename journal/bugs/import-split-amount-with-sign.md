# `import` cut an amount that had a currency sign

Found by an independent test of the fix of [import-wrong-key-or-split-amount](import-wrong-key-or-split-amount.md).

**How it showed.** A row that lacked its last cell and had an unquoted `$1,234.50` loaded `$1`, with exit 0. So did `(1,234.50)`, `1,234.50-` and `1,234.50 CR`.

**Cause.** The two halves were joined and tested as a bare number.

**Fix.** Signs, brackets, currencies and short codes around the digits are left out of that test. Leaving out all text after the digits would refuse `221 Baker Street` beside a balance.

**What failed.** The first form took any short word for a code, and `5 Jan` in another row for an amount, which turned the check off for the whole file. An independent test found that as
import-note-hides-split-amount. Now only a bare number, or one with decimals, shows that the next column holds amounts.

**Test.** `TestRead`, with seven cases that loaded half an amount before, and three correct files that still load.

**Cost.** A file whose next column has `120 PCS` in some rows and plain text in all others is refused, and needs JSON Lines.

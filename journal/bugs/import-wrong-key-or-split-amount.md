# `import` loaded a wrong balance, or keyed accounts by their holders

Found by an independent test of what [import-doubt.md](../import-doubt.md) had left open.

**How it showed.** Under `account,balance,currency`, the row `b,1,234.50` loaded 1. `Name,Bank Account,Balance` and `Bank Account,Name,Value` were keyed by the holder.

**Cause.** A split amount was noticed only by a row's width, and this row also lacked its last cell. The pattern for account numbers had to match a heading from its start.
And the rule that a `Name` after another column is in doubt did not apply beside `Value`.

**Fix.** A row is refused if its value and the next cell read as one amount, and no other row has a number in that column. A heading that ends in a word for an account puts any key but `account` in doubt.
The rule of position holds beside `Value` too.

Demanding `--name-column` whenever a column is left out would catch more, but refuses `Name,Currency,Balance`. Under `account,balance,limit` nothing can tell `b,1,234.50` from a true row: only `--total` does.

**Test.** `TestRead`, whose new cases failed before.

**Cost.** A correct file such as `Type,Name,Value` needs `--name-column Name`.

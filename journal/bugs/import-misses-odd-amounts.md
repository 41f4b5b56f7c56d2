# Import did not tell of `'5` or `1e3`

An independent test imported both without a note, and `add` then refused them.

**Cause.** Import knew an amount by its signs, brackets and currency, but not in a spreadsheet's quotes or with an exponent.

**Fix.** `bareAmount` also takes off quotes, an exponent and a last decimal mark. The values are still stored as they are written.

**Test.** `TestAmountsThatAddWouldRefuseAreNoted`.

**Cost.** Two more patterns are tried on each short value that is no whole number. A code such as `12E45` now gets the note too.

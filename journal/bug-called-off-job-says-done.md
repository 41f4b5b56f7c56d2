# A repeated call-off could not be told from a paid job

Found by an independent test of the clients.

**How it showed.** A job was called off by committing its id alone. The repeat of that got `ErrAlreadyCommitted`, which the manual takes for "paid".

**Cause.** A call with no record fits any memo, that of a call-off too.

**Fix.** It now gives `ErrCalledOff`. That is still an `ErrAlreadyCommitted`, since programs also commit an id alone to mark work that they do elsewhere, and the two uses look the same. So a program that calls jobs off must check for it first.

**Test.** `TestARepeatedCallOffIsToldFromAPaidJob`.

**Cost.** One more error value. The agent does not tell the two apart.

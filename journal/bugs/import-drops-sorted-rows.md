# `import` dropped the rows above a sorted header, again

**Found by** an independent test that passed an export through `sort`.

**How it showed.** The row just above the header was `mode,live`. `import` took it and three more for a title, loaded 1 of 5 records, and exited with 0.

**Cause.** [The first fix](import-takes-rows-for-a-title.md) tried to tell a title from a row. It looked at one line, and only for an amount. It also trusted an empty line, which files that were joined have too.

**Fix.** Nothing is guessed now. The file is refused if any line above the header has a name and a value, however damaged. `--header-line N` says that all above line N is a title, and the refusal gives N.
Two stray quotes that joined rows of text into one value are refused as well, if both lines fill the columns.

**Test.** `TestRead` has ten more files that were loaded with rows missing, and are refused now.

**Cost.** A title with two cells, such as `Printed,2027-01-05` above a header of two columns, needs the flag, even with an empty line under it.
Of 150 respellings of three files, one more is refused than before: a second row of headings above the header. Ordinary titles and comment lines still load.
My first rule for quotes also refused a name of two lines, which those respellings showed.

**What is left.** A line with a name and no value, outside an export, has the same bytes as a title that a spreadsheet has padded. It counts as one, and has no value to lose.

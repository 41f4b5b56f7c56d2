# `import` lost or merged rows, and exited 0

Found by an independent test of backups.

| file | what happened | cause | fix |
|---|---|---|---|
| CR line ends, and one final LF | "Loaded 0 of 0" | CR counted only in a file with no LF at all | The first line end decides. A later line with CRs, up to the header, is refused. |
| Windows-1252 given as UTF-8, or UTF-16 cut short | `Müller` and `Möller` became one record | The check for bad bytes came after a decoder that replaces them | Text with U+FFFD must encode back to the file. |
| two ditto marks | the rows between them vanished into one cell | It is valid CSV | A cell is refused if its later lines split as rows, and have an amount for a value or follow a lone quote. |
| dashes under the header | they loaded as a record | | The line is passed over. |
| a JSON field twice | the last won | | Refused. |

Refusing every U+FFFD would refuse files that really have one. Refusing every cell whose lines split as rows would refuse an address with commas. Tracking quotes to tell a CR in a cell from a line end
goes wrong after the first stray quote in a title.

**Test.** `TestRead` has each file, and a look-alike that must load. The new cases failed before. 65 respellings of a sample file are read as they were.

**Cost.** The file is held twice while it is decoded.

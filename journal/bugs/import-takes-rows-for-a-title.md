# `import` took the rows above a sorted header for a title

**Found by** an independent test of the data commands, with files as people save them.

**How it showed.** `sort` put the line `name,value` between `acct/2,250` and `savings/1,7`. The import printed "Loaded 1 of 1 records" for a file of three, and exited with 0. Only a note on standard error said that something was above the header.

**Cause.** Up to 19 lines above the header counted as a title, whatever they held.

**Fix.** The file is refused if the line just above the header has as many cells, a name and an amount.

**Test.** The sorted headers in `TestRead`.

**Cost.** A title such as `Rows,3`, just above a header of two columns, now needs an empty line under it. The error says so. Rows whose values are not amounts still look like a title.

A later test met that cost with `Balances,2026`. The refusal stays: the same bytes are an account called Balances that a sort has put first, and to guess wrongly loses a record with status 0.
Of 132 other variants of three small files, as spreadsheets and people save them, none was misread, and those with ordinary titles were read.

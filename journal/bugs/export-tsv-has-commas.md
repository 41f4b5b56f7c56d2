# `export x.tsv` wrote commas

**Found by** an independent test of the data commands.

**How it showed.** The file had commas, so `cut -f 2` and a spreadsheet saw one column. `import` read it back, since it finds the separator itself.

**Cause.** Both commands share one table of extensions. It gave `.tsv` the format CSV, which was all that `import` needed.

**Fix.** `.tsv` is a format of its own, written with tabs. Commas are then not in quotes, so a cell such as `x,=1+1` is escaped too, for a spreadsheet that splits on them.
A later run of the fuzzer found that such a spreadsheet would also see a cell that starts with a tab, after one that ends in a comma. So that is escaped as well.

**Tests.** `data.txtar`, and `FuzzRoundTrip`, which now covers the format.

**Cost.** A program that read commas from such a file needs `--format csv`.

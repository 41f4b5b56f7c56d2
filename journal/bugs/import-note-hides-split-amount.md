# import-note-hides-split-amount

Found by an independent test of the fix of [import-split-amount-with-sign](import-split-amount-with-sign.md), which has its symptom, cause, fix and test.

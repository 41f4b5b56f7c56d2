# A Python or TypeScript batch paid the jobs before an invalid one

**Found by** an independent test.

**How it showed.** The third payment of a file had an empty payee. The first two were paid, and the batch stopped with `invalid_argument`.

**Cause.** Only the fields' types were checked beforehand. The rules for names, sizes, dates and conditions ran as each job was sent.

**Fix.** Every job is checked first, for local agents too. Python uses the checks' `form_of`. TypeScript has the rules in `limits.ts`, since its verifier is optional and stands alone.

**Test.** `test/streams`, `test_no_job_of_a_batch_runs_if_one_is_invalid`. A test in each package compares the rules with the agent's answers.

**Cost.** Python works out each job's form once more. TypeScript has these rules twice.

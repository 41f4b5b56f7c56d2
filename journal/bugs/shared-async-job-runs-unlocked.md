# A lazy job with only shared locks ran with none

Found by an independent test of the fix of [generator-job-spends-its-id](generator-job-spends-its-id.md), whose first form had brought it in. That page has the cause, the fix and the tests.

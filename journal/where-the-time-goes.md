# Where the time goes

The tables come from `go run ./internal/lab/timeline`, whose comment says how to trace a run.

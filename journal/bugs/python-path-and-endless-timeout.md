# The Python package failed on a `Path`, and on an infinite timeout

**Found by** trying the package as a new user would.

**How it showed.** `Agent(Path(...))` failed at its first call with a `TypeError`, and `timeout=math.inf` with an `OverflowError`. So did `lost.wait(math.inf)`.

**Cause.** Whatever was not a `str` was taken for a host and port. A timeout went to the socket as it was, and `poll` takes only 32 bits of milliseconds.

**Fix.** `Agent` takes any path-like object. A wait of more than those 24 days has no limit.

**Tests.** `test_the_socket_may_be_a_path` and `test_a_timeout_may_be_endless`.

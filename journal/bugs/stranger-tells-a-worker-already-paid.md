# A server with no key told a worker that an unpaid job was done

**Found by** an independent test.

**How it showed.** A peer with a self-signed certificate refused `Hello` with `already_exists`. Python and TypeScript raised that for a waiting payment. Java kept the reason, so a batch counted the job as refused.

**Cause.** The certificate is checked after `Hello`, since a new owner's needs a hand-over first. The refusal went to the waiting calls unchanged.

**Fix.** On the network a refused `Hello` is a new error, `permission_denied` or `unavailable`, and the worker tries the next agent. Reading on showed two more things that a stranger could do. It could answer calls that had not been sent, by guessing their numbers, which now ends the stream. And it could hold the calls for ever with a byte now and then, so bytes count as life only once the peer is admitted.

**Test.** `test/streams`, the three tests that begin with `test_a_stranger`.

**Cost.** None.

# An agent that was busy with handshakes seemed to refuse its workers

**Found by** a benchmark with 32 load processes, none of which could open its clients. No release had it.

**How it showed.** When about 2,000 Go workers dialled one agent at once, some got `ErrDenied`: "it refuses this profile's certificate". The same wave follows the death of an agent, and would have failed their calls.

**Cause.** An agent gives up a handshake that has waited for half a second, and TLS then sends the alert "internal error". The worker took any alert for a refusal, and did not dial again.

**Fix.** Only an alert about the certificate is one. The client of an archive's book had the same line. The other three languages already told them apart.

**Test.** `TestAnAgentThatIsBusyWithHandshakesIsDialledAgain`, which failed before.

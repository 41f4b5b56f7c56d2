# With the stubs of 0.3.0, `if_exists: false` overwrites a record

Found by an independent test of upgrades. **It is open.**

**How it shows.** A gRPC caller opens an account with `if_exists: false`, by which it means "only if there is none". The agent refuses that from today's stubs. From those of 0.3.0 it answers OK, and overwrites the balance, as 0.3.0 did.

**Cause.** The field was a plain `bool` then, and protobuf does not send a false one. The request is byte for byte that of a write with no condition, from stubs of any release.
`protoc --encode` gave the same 13 bytes for it under the schema of 0.3.0 as for a plain write under those of 0.3.0, 0.4.0 and 0.5.0.

**Why there is no fix.** The agent must give the same answer to the same bytes, so whatever refuses this call refuses a correct one too.

| option | what it breaks |
|---|---|
| A new name for the service, or for `Apply` | Every gRPC program built for 0.4.0, though none of those can have the bug. |
| A required field that says "no condition" | Every such program's plain writes. |
| Refusing a write without a condition if the record exists | The same, and no program could overwrite a record. |

The field never meant "only if there is none", so a program that has the bug already lost its data under 0.3.0. Stubs from 0.4.0 on make the mistake loud, and `if_version: 0` is the condition that it wanted.

A second independent reading found no fix either. The case stays, and [the agent's page](../../docs/agent.md) warns of it beside the rule for `ifExists`.

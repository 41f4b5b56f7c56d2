# A condition is obeyed or refused, and never passed over

## The problem

Two reports looked small. `"ifExists": false` overwrote a balance, and `import --count 000010` passed a file of 8 rows. Both came from a library that reads
more than we meant it to, so the tests were written first for the whole kind: 37 JSON requests, 10 in protobuf, and every flag of every command.

| input | what happened |
|---|---|
| `null` for `atLeast`, `ifVersion`, `ifExists` or `firstTried` | The write went ahead without it. protojson takes a null for an absent field. |
| In gRPC, an unknown field, or a known one of another type | Skipped. A newer caller's date or condition would have vanished at an older agent. |
| In gRPC, two ids, versions or actions | The last one counted. |
| A request that could not be decoded | Refused, but without `lockledger-written: no`, so a gRPC caller had to take it for an unknown outcome. |
| `010`, `0x10`, `0b10` or `1_0` for any integer flag | 8, 16, 2 and 10. kong parses with base 0. |
| `--size 1,5GB` | 15 GB. go-humanize drops commas. |
| An empty value, as from an unset variable | The flag counted as absent. `--proof ""` saved none, and `--safe-to-stop ""` checked no witness. |
| `--if-exists=false`, or a second `--at-least` or `--count` | No condition, or the last one. |

## What was chosen

| question | options | choice |
|---|---|---|
| `ifExists: false` | Give it the meaning "has no value", or refuse it. | Refused. Serializers that write every field send false for "no condition", so either meaning would mislead somebody. |
| Nulls | Refuse all, or only those of conditions and dates. | Only those. A null list is Go's empty one, and `"once": null` can only mean no id. The released Python wrapper sends that. |
| `holdMs`, `leaseMs` and `maxAgeMs` of 0 | Refuse, or keep as the default. | Kept. They are documented so, and protobuf does not send a plain zero. |
| Empty flags | A check in each command, or one after parsing. | One, in `internal/cli/values.go`, with a short list of the values that may be empty. A new flag is covered without a thought, and the test walks it. |
| A flag that is given twice | Refuse any, or only conditions. | Only conditions. Scripts override a default with a later flag. |

The rule for empty values would have broken `bench --processes`, which passed `--keys=` to its children.

connect decodes a request before any interceptor runs, and answers a codec's error itself. So the codec never fails: it leaves the error's text in the message as an unknown
field, and the interceptor raises it with the right marks. That trick was already there for oversized requests.

A gRPC caller that was generated before `if_exists` became optional does not send its false, and the agent cannot see it.

## Files

64 rewritten forms of two import files, such as other separators, encodings and title rows, showed no silent misreading. Amounts such as `12.0` or `1,234` load as text, and `add` then refuses them,
as it did the manual's own example. Import now says how many it has seen. A token file with a byte order mark or a second line started an agent that no caller could use, and is now refused.

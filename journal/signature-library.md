# Which Ed25519 library, and which rule

`internal/sig` uses curve25519-voi under the ZIP-215 rule. It signs and verifies twice as fast as the standard library,
and four times as fast in large batches. A batch is faster than single checks from two signatures on.

## The problem

Every witness checks every frame's signature, and every client checks f+1 countersignatures for each batch that it hears
of. Both are on the critical path. And all verifiers must accept **exactly** the same signatures. Otherwise a worker
could craft a frame that the coordinator accepts and the witnesses reject, and so convict an honest coordinator. Or a
coordinator could craft a header that a worker accepts and an arbiter rejects.

## Why ZIP-215

RFC 8032 allows two verification equations, with and without the cofactor 8, and they differ on crafted input. A batch
check is a random sum of equations, and agrees with single checks only if both use the cofactor.
[ZIP-215](https://github.com/zcash/zips/blob/42b086e3d6547e6335f3b5026a7481d2ad23cf03/zips/zip-0215.rst) settles every
case: A and R decode to points (canonical or not), s is below the group order, and `[8][s]B = [8]R + [8][k]A`.
Honest signatures are ordinary Ed25519, so any library can make them.

We built the edge cases and compared:

| signatures | cases | valid under voi's ZIP-215 and ed25519consensus | the standard library disagrees |
|---|---|---|---|
| each pair of the 14 encodings of small-order points as A and R, s = 0 | 196 | 196 | 178 |
| real keys and nonces, plus each pair of torsion points | 1,024 | 1,024 | 900 |
| honest; one bit flipped; s plus the group order | 12,288 | 4,096 | 0 |

So the standard library must never verify a protocol signature, even as a fallback. The first row also shows the rule's
price: anybody can sign for a small-order key. Only a key's holder can pick such a key, and enrolment is the place to refuse it.

## Measurements

AMD EPYC (Zen 4) virtual machine, Go 1.26.8, one core, 32-byte messages, `go test -bench . -cpu 1 -benchtime 40ms`. The
machine was shared, so each figure is the **best of 15** runs, in µs per signature. Medians were 1.1 to 1.7 times that.
Trust the ratios more than the figures.

| | sign | verify |
|---|---|---|
| standard library | 29 | 67 |
| ed25519consensus v0.2.0 | (has none) | 67 |
| curve25519-voi (2023-09-04) | 14 | 39 |
| the same with an expanded key, held or from its LRU cache | | 33 |

| batch of | 1 | 2 | 3 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|---|
| ed25519consensus, distinct keys | 82 | 56 | 47 | 42 | 36 | 34 | 31 |
| voi, distinct keys | 51 | 36 | 32 | 29 | 26 | 24 | 23 |
| voi, one key | 53 | 36 | 32 | 29 | 26 | 24 | 23 |
| voi, expanded, distinct keys | 45 | **30** | 25 | 23 | 19 | 17 | 16 |
| voi, expanded, one key | 45 | **30** | 25 | 22 | 19 | 17 | 16 |
| our sum on voi's curve, one key (below) | 45 | 27 | 21 | 19 | 14 | 12 | 11 |

The timed body, over 4,096 different signatures:

```go
v := ed25519.NewBatchVerifierWithCapacity(n)
for _, c := range claims[i : i+n] {
	v.AddExpandedWithOptions(c.expanded, c.digest[:], c.signature[:], zip215)
}
ok, _ := v.Verify(nil)
```

A batch of one is a third slower than a single check. When a batch fails, voi checks each signature again alone, so one
bad signature triples the cost of a large batch (from its source and the figures above; not timed).

## Faster ways for a few fixed keys

Tables did pay in the end, built another way: see `client-cost.md`.

Each keeps ZIP-215's decoding and equation, and agreed with both libraries on all 13,508 cases above (the sum as a batch of one).

| way | verify | to prepare a key |
|---|---|---|
| voi's own base-point table, built for −A | 23 | 0.1 ms |
| our table of 32 × 128 multiples over voi's point addition, 5 keys; 64 keys | 26; 32 | 1.3 ms, 640 KiB |
| the same table in affine form, over filippo.io/edwards25519's field | 24 | 21 ms, 480 KiB |

```go
p.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
q.MulBasepoint(tableOfNegA, k) // curve.NewEdwardsBasepointTable
return p.Add(p, q).Sub(p, r).IsSmallOrder()
```

**A wrong guess:** our wide tables need half the additions, and we expected about 14 µs. They did not beat the library's.
The likely reason is that its tables use its AVX2 code, which the public point addition does not. And at 23 µs against 25 for a batch
of three, no table is worth its code for certificates.

**What does pay:** voi treats a repeated key as a new point each time. Summing the coefficients of one key first leaves
only each R, with a 128-bit multiplier:

```go
for i := range sigs { // z[i] is random; points[i] is −R
	sumS.Add(sumS, s[i].Mul(s[i], z[i]))
	sumK.Add(sumK, k[i].Mul(k[i], z[i]))
}
return sum.MultiscalarMulVartime(append(z, sumS, sumK), append(points, B, negA)).IsSmallOrder()
```

That takes a third off a large batch of frames when clients share a key, and nothing when each has its own. It means
owning some 30 lines of verifier, on a part of voi whose README promises no stable API. It is the next step if a profile
shows that frame checks matter.

## How well kept

| library | newest version that the module proxy gave | judgement |
|---|---|---|
| standard library | ships with Go | Best kept, but the wrong rule and no batches. |
| ed25519consensus | v0.2.0, January 2024 | Small and quiet, over filippo.io/edwards25519 (v1.2.0, February 2026). Half voi's speed. |
| curve25519-voi | untagged, September 2023 | The least active, and it has its own assembly. |

voi's age is the risk that we accept. ZIP-215 is final, so the library has nothing to follow. And since ed25519consensus
accepts the same signatures, changing to it would touch one package and no stored evidence.

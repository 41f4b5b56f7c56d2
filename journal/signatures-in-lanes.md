# Checking signatures in the lanes of AVX-512

**Problem.** A worker with one job at a time checks a new certificate for each answer, and can share that with nobody. Its three signatures were 23% of its time, the largest single part.
With [tables](client-cost.md) a signature is 64 additions of points, and each of those is seven multiplications that the processor does one at a time.

## Options

| option | verdict |
|---|---|
| One random sum of the three equations | Each R then needs 128 doublings, which no table saves. The library's batch of three takes [three times as long](signature-library.md) as what we chose. |
| The plain sum, with no random factors | Unsound. Whoever has one witness's key can choose its R to cancel the other two. |
| One signature for the majority, as in FROST | A round more, or nonces agreed ahead, and a certificate would no longer name who signed it. Not built. |
| Codes from each witness to each worker | The witnesses would pay for every worker again, and a code is no evidence. Not built. |
| Wider tables | Twelve bits would save a third of the additions for 4 MiB a key, which no cache holds. Not built. |
| **Eight additions at once** | Built. AVX-512 IFMA multiplies eight pairs of 52-bit numbers in one instruction. |

A signature's terms can be added in any order. So eight signatures get a lane each, a certificate's three get two each, and a lone one gets all eight. The lanes' sums are then added as before.
The assembly has only four small functions: multiply, add and subtract, swap, and load. The formula stays in Go, beside the one that other processors use.
As before, the tables only ever accept, and the library decides whatever they do not.

## What it gained

`go test -bench tables ./internal/base/sig`, twice in turn on one core of a crowded machine, where everything takes about twice its usual time. Figures are µs.

| | before | after |
|---|---|---|
| a certificate | 66, 62 | 32, 28 |
| one frame of a key that signs often | 30, 26 | 17, 17 |
| one frame among 1,000 keys | 34, 33 | 21, 17 |
| each of 60 such frames | 25, 28 | 9.8, 8.0 |

Of a certificate's time, 61% is now in the lanes, 22% is the one inversion, and 11% is the challenges' hashes. An inversion in variable time would save about a seventh, for 100 lines.

## Four lanes of AVX2

The quiet machines on which we time crowds have no IFMA. There a certificate was 15% of a client's time with 250 clients, and frames' signatures 22% of the leader's.
So the same four functions now exist for AVX2, whose multiplier reads 32 bits: a number has ten limbs, and a register four lanes. The formula and the dealing of terms are shared.
A sum or difference is never carried, since each is of two products and goes straight into another.

These are µs on one core of a quiet AMD EPYC without IFMA, in one run each.

| | one addition at a time | four lanes |
|---|---|---|
| a certificate | 31.8 | 25.0 |
| one frame of a key that signs often | 16.7 | 13.6 |
| one frame among 1,000 keys | 18.8 | 14.5 |
| each of 60 such frames | 14.6 | 9.4 |

**A wrong guess:** by counting instructions we expected a certificate in about half the time. Three signatures fill four lanes only if they are split, and joining the lanes, the inversion and the hashes gain nothing.
On a busy Intel Xeon with IFMA switched off, a certificate gained only 6 to 10%, and 60 frames 25 to 30%. We did not time the change by itself under a crowd. By the profiles it is worth about 3% of all processor time there.

# What a worker's stacks cost behind agents

**Problem.** An ordinary program with 500 clients behind two agents had a p99 of 139 to 171 ms at 60,000 grants a second, on a machine with cores to spare.

It was the program's collector. Each of its 25,000 goroutines wrote its own TLS and checked its own signatures, and so grew its stack to 8 KiB, or to 32 without AVX-512.
Each collection halved all those stacks, and each next job grew one again.

# The main job and crowds on separate machines

One machine of 32 cores left two questions that it cannot answer.

1. The burst is [short of processors](short-of-processors.md) when seven nodes and the load share a machine. Is it carried when each has its own, and how far is it then from the floor?
2. 25,000 separate clients need more than 32 cores for their own signatures and checks, and reached 18,400 grants a second. With machines for them, which role limits gateways, and what do faults cost?

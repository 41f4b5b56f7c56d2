# Where the time goes on separate machines

## The questions

One machine cannot answer these, since its hops take no time and it lacks the cores for 25,000 verifying workers.

1. What do the machines themselves allow: a round trip, idle and beside the load, packets and bytes a second, and a sync?
2. [A round took 14 ms](agents-on-separate-machines.md) in the burst, where five hops need 5, with servers under two cores each. Where does the rest go?
3. 25,000 workers behind agents got 210,000 of the burst's 400,000. Was that the small packets, as we guessed?

The smallest cluster for the third has five witnesses, two coordinators, eight agents and eight machines for the workers.

The first runs left these, for which the cluster has 40 witnesses, eight coordinators and 24 machines for the load:

4. Do 25,000 workers get the burst once their packets are spread over more machines? Do 100,000 get the peak?
5. Do eight shards carry 3 million grants a second on 30 million records, with a p99 of 100 ms? If not, what is full?
6. The machines use BBR, which paces packets. Does a round get shorter with Reno, or with fewer batches or frames?
7. What does each fault cost at this size, and for how long?
8. For [the books](the-book.md): what does a real hour of the main job's log cost the archive, and a question about it? That has seven machines of its own.

# The independent check of 0.6.0

A tester who wrote none of the features did this, with a recorder and a checker that share no code with the product. [The check of 0.5.0](independent-check.md) describes them.

## The question for separate machines

On one machine, a power cut is a file system that imitates one. So nothing here shows that **one `fdatasync` of a real kernel on a real block device** covers a write and its copy,
or that a start then takes what such a cut leaves for a tear and not for damage. Does the one sync lose an acknowledged write, or set a sound disk aside, when one, three or all
witnesses lose power at 120,000 grants a second?

The smallest cluster for that has five witnesses, one machine for both coordinators and one for the load. A build without the sync is the control, and must fail.

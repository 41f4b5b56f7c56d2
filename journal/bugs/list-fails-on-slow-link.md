# `List` never worked at a round trip of 250 ms

A test drawn from public reports about other systems found it. One second had to cover four round trips of dialling and the whole page, and each failure closed the link. `status` and `locks` failed likewise at 600 ms.
The cause, fix and test are those of [slow-link-many-shards](slow-link-many-shards.md). A round trip of a whole second still counts as silence.

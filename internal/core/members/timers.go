package members

import "time"

const (
	// During a change, nodes say this often whether they are ready.
	gossipEvery = 20 * time.Millisecond
	// A node has caught up if it has all that it had heard of this long ago.
	caughtUpWithin = 500 * time.Millisecond
	// A disk hangs if one job beside the core takes this long. A crossing would wait for that job.
	hungAfter = 2 * time.Second
	// A coordinator looks this often whether it hears enough witnesses. If not, it asks the other coordinators whether those have been replaced.
	// Any node looks as often whether a client knows of a later set.
	searchEvery = 2 * time.Second
	// After a false hand-over, a link's next is not checked for this long. That is less than searchEvery, so no answer to a search is missed.
	unheededFor = searchEvery / 2
	// The first shard repeats its decision ever more seldom, down to this. Links between shards carry no replies.
	slowestDecision = 10 * time.Second
)

// Package posts model-checks a transfer across shards whose home takes its locks last, and holds them for no time.
// It shares no code with the product, and rules.md gives the rules and results.
package posts

import "github.com/lockledger/lockledger/models/explore"

// The promises.
const (
	exact    explore.Promise = "a job is saved or refused just as if it ran alone at its decision"
	current  explore.Promise = "a read has every write that has been decided, and no other"
	balanced explore.Promise = "the records end with just the saved jobs' changes"
	ordered  explore.Promise = "the feed can give each record's writes in order"
	modest   explore.Promise = "a job that waits holds nothing in a higher shard"
)

// The safeguards.
const (
	pinsFirst  explore.Rule = "P2: a post is sent only once every pin is held"
	barAtRun   explore.Rule = "P3: a post is checked for aborted pins when it runs"
	onlyIfDone explore.Rule = "P3: a post decides only if the conditions hold in every shard"
	staysOpen  explore.Rule = "P3: the home is open until its post runs, and no longer"
	homeLast   explore.Rule = "P1: a job posts only to the highest of its shards"
)

const (
	maxJobs = 3
	shards  = 3
	records = 5
	most    = 2 // a record's highest value, which stands for 2⁶³ − 1
)

// shardOf puts two records in each shard but the last.
func shardOf(record int) int { return record / 2 }

type mode uint8

const (
	none mode = iota
	read
	exclusive
)

// claim is what a job asks of one record. Its sum must be from 0 to most.
type claim struct {
	mode   mode
	amount int8
}

func (c claim) allows(value int8) bool { return value+c.amount >= 0 && value+c.amount <= most }

// job has a claim for each record, of which some are none.
type job struct {
	claims [records]claim
	posts  bool // if it may
	home   int  // the shard of its busy record
}

// scene is the jobs. Every record starts at 1.
type scene []job

const first = 1

type phase uint8

const (
	unasked phase = iota
	waiting
	held
	closed
)

type ticket struct {
	phase phase
	ahead uint8 // the jobs whose tickets are open and earlier
	seen  int8  // the value at its grant
}

type outcome uint8

const (
	undecided outcome = iota
	saved
	unsaved // refused, given up, or only a read
)

// attempt is a job's only one: no step takes its tickets back and draws others, so it keeps its places.
type attempt struct {
	tickets [records]ticket
	barred  bool // its home has called a pin aborted
}

// state has values as differences from first, so that it starts as zero.
type state struct {
	stored   [records]int8
	attempts [maxJobs]attempt
	outcomes [maxJobs]outcome

	// No rule reads these.
	truth   [records]int8  // as if each job ran whole at its decision
	writers [records]uint8 // the jobs that have written each record
	follows [maxJobs]uint8 // the jobs that the feed must give first
}

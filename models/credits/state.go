// Package credits model-checks a lock that credits across shards share. The product does not have it yet.
// It shares no code with the product, and rules.md gives the rules and results.
package credits

import "github.com/lockledger/lockledger/models/explore"

// The promises.
const (
	exact    explore.Promise = "a job is saved or refused just as if it ran alone at its commit"
	current  explore.Promise = "a read has every write that has been acknowledged, and no other"
	balanced explore.Promise = "the records end with just the saved jobs' changes"
	inTurn   explore.Promise = "no ticket is granted while an earlier one waits"
	ordered  explore.Promise = "the feed can put its commits in an order"
)

// The safeguards.
const (
	readsWait   explore.Rule = "C2: a read waits for earlier credits"
	debitsWait  explore.Rule = "C2: a debit waits for earlier credits"
	addersWait  explore.Rule = "C2: a credit waits for earlier reads and debits"
	noJumping   explore.Rule = "C2: a credit does not join the holders past a waiter"
	pledges     explore.Rule = "C3: a credit leaves room for all that has been pledged"
	doubtWaits  explore.Rule = "C4: a credit in doubt is judged only when it is alone"
	onlyAdds    explore.Rule = "C5: a credit adds to what the record has when it ends"
	peeksRefuse explore.Rule = "C6: a peek gives no value while a credit is held"
	feedAmounts explore.Rule = "C7: the feed gives a credit as an amount"
)

const (
	maxJobs = 4
	records = 4
	most    = 3 // a record's highest value, which stands for 2⁶³ − 1
)

// shardOf puts two records in each of two shards.
func shardOf(record int) int { return record / 2 }

type mode uint8

const (
	none mode = iota
	read
	exclusive
	credit
)

// claim is what a job asks of one record. Its sum must be from floor to most.
type claim struct {
	mode          mode
	amount, floor int8
}

func (c claim) allows(value int8) bool { return value+c.amount >= c.floor && value+c.amount <= most }

func (c claim) writes() bool { return c.mode == exclusive || c.mode == credit }

// job has a claim for each record, of which most are none.
type job [records]claim

// scene is the jobs, and what the records have at first.
type scene struct {
	first [records]int8
	jobs  []job
}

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
	alone bool  // it is a credit that nobody may join
}

type outcome uint8

const (
	undecided outcome = iota
	saved
	unsaved // refused, given up, or only a read
)

// state has values as differences from the scene's first, so that it starts as zero.
type state struct {
	stored   [records]int8
	tickets  [maxJobs][records]ticket
	outcomes [maxJobs]outcome

	// No rule reads these.
	truth   [records]int8  // as if each job ran whole at its commit
	writers [records]uint8 // the jobs that have written each record
	follows [maxJobs]uint8 // the jobs that the feed must give first
}

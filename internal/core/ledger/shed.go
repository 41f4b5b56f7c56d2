package ledger

// Shed lets go of the ledger's memory, to make room for one that replaces it.
// It stays busy for good, and answers what it does while a batch is applied.
func (l *Ledger) Shed() {
	l.assertIdle()
	rest := Ledger{line: l.line, shard: l.shard, counters: l.counters, chain: l.chain, busy: true, before: l.known()}
	for _, j := range l.journals {
		rest.journals = append(rest.journals, &journal{load: j.load})
	}
	*l = rest
}

package store

// Members implements core.Store.
func (s *Store) Members() []byte { return s.members.read() }

// SaveMembers implements core.Store.
func (s *Store) SaveMembers(record []byte) error {
	return s.replace(&s.members, membersPrefix, "the record of hand-overs", record)
}

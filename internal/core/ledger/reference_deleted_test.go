package ledger_test

import "time"

// This file has the reference's rules for forgetting deleted records.

func (r refRecord) deleted() bool { return r.version > 0 && !r.exists }

// adopt starts a batch under some rules. Of the deletions before rules 3, only those count whose records are still deleted.
func (m *reference) adopt(rules uint16) {
	if m.rules < 3 {
		m.deletions = nil
		for _, r := range m.records {
			if r.deleted() {
				m.deletions = append(m.deletions, refDeletion{r.written, r.version})
			}
		}
	}
	m.rules = rules
}

func (m *reference) keepsDeleted() int64 { return int64(max(m.file.Retention, time.Second)) }

func (m *reference) dateDeletions(certified uint64) {
	if n := len(m.dated); m.rules >= 3 && m.undated == 0 && (n == 0 || m.age-m.dated[n-1].age >= m.keepsDeleted()/256) {
		m.undated = m.index - 1
	}
	if m.undated != 0 && certified >= m.undated {
		m.dated, m.undated = append(m.dated, refDate{m.undated, m.age}), 0
	}
}

// forgottenBatch is the last batch whose deletions are forgotten.
func (m *reference) forgottenBatch() (batch uint64) {
	for _, d := range m.dated {
		if m.age-d.age > m.keepsDeleted() {
			batch = d.batch
		}
	}
	return batch
}

func (m *reference) versionFloor() (floor uint64) {
	forgotten := m.forgottenBatch()
	for _, d := range m.deletions {
		if d.batch <= forgotten {
			floor = max(floor, d.version)
		}
	}
	return floor
}

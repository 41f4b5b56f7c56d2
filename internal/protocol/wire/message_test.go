package wire

import "testing"

func TestABatchIsSentSoThatEarlierRulesCannotReadIt(t *testing.T) {
	const batchUnderRules1, lastUnderRules1 = 6, 31
	old, b := Append(nil, &Batch{Header: Header{Rules: 1}}), Append(nil, &Batch{Header: Header{Rules: Rules}})
	if old[0] != batchUnderRules1 || b[0] <= lastUnderRules1 {
		t.Errorf("batches are sent as messages %d and %d", old[0], b[0])
	}
	for _, b := range [][]byte{old, b} {
		m, err := Decode(b)
		if _, ok := m.(*Batch); !ok {
			t.Errorf("message %d is %T: %v", b[0], m, err)
		}
	}
}

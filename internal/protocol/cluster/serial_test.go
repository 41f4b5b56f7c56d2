package cluster_test

import (
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestAReplacedCertificateKeepsOnlyWhatBothAllow(t *testing.T) {
	var all []cluster.Rights
	lists := [][]string{nil, {""}, {"a"}, {"ab"}, {"b"}, {"ab", "b"}}
	for _, read := range lists {
		for _, write := range lists {
			for expires := range int64(3) {
				r, _ := cluster.NewRights(read, write, expires)
				all = append(all, r)
			}
		}
	}
	for _, plain := range all {
		newer := plain.WithSerial(1)
		if read := new(cluster.Rights); codec.Decode(codec.Append(nil, &newer), read) != nil || *read != newer {
			t.Fatalf("%x is not read back", codec.Append(nil, &newer))
		}
		for _, old := range all {
			left := old.Within(newer)
			right := old.Within(plain) == old && left.Within(newer) == left
			for now, text := range []string{"", "a", "ab", "abc", "b", "c"} {
				name, now := []byte(text), int64(now)
				right = right && left.Reads(name) == (old.Reads(name) && newer.Reads(name)) &&
					left.Writes(name) == (old.Writes(name) && newer.Writes(name)) &&
					left.ExpiredAt(now) == (old.ExpiredAt(now) || newer.ExpiredAt(now))
			}
			if !right {
				t.Fatalf("%x within %x", codec.Append(nil, &old), codec.Append(nil, &newer))
			}
		}
	}
}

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
		newer := plain.WithSerial(cluster.Serial{Issued: 1, Chosen: 1})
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

func TestARenewalThatCopiesOldPrefixesMovesOnlyTheExpiry(t *testing.T) {
	rights := func(expires int64, issued, chosen uint64, write ...string) cluster.Rights {
		r, _ := cluster.NewRights(nil, write, expires)
		return r.WithSerial(cluster.Serial{Issued: issued, Chosen: chosen})
	}
	first, narrower, copied := rights(60, 1, 1, "a", "b"), rights(8, 2, 2, "a"), rights(120, 3, 1, "a", "b")
	newest := narrower.Newest(copied)
	if left := copied.Within(newest); newest != copied.Newest(narrower) || left.Expires() != 120 || !left.Writes([]byte("a")) || left.Reads([]byte("b")) {
		t.Errorf("the newest rights are %x", codec.Append(nil, &newest))
	}
	if first.Within(first.Newest(copied)) != first {
		t.Error("a plain renewal counts as a narrowing")
	}
}

package node

import (
	"io/fs"
	"testing"
	"testing/fstest"
)

func TestMemoryHighLimitsANode(t *testing.T) {
	defer func(was fs.FS) { systemFiles = was }(systemFiles)
	systemFiles = fstest.MapFS{}
	unlimited := MemoryLimit()
	for _, c := range []struct {
		name, groups, root, slice, service string
		want                               int64
	}{
		{"its own", "0::/a.slice/b.service\n", "", "max\n", "2000\n", 2000},
		{"its slice's", "0::/a.slice/b.service\n", "", "1000\n", "2000\n", 1000},
		{"a container's", "0::/\n", "3000\n", "1000\n", "", 3000},
		{"beside version 1", "10:name=x:/y\n0::/a.slice\n", "", "1000\n", "500\n", 1000},
		{"none", "0::/a.slice/b.service\n", "", "max\n", "max\n", unlimited},
	} {
		systemFiles = fstest.MapFS{
			"proc/self/cgroup":                            {Data: []byte(c.groups)},
			"sys/fs/cgroup/memory.high":                   {Data: []byte(c.root)},
			"sys/fs/cgroup/a.slice/memory.high":           {Data: []byte(c.slice)},
			"sys/fs/cgroup/a.slice/b.service/memory.high": {Data: []byte(c.service)},
		}
		if got := MemoryLimit(); got != c.want {
			t.Errorf("%s: the limit is %d, want %d", c.name, got, c.want)
		}
	}
}

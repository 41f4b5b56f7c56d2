// Package build says which release of the program this is.
package build

import "runtime/debug"

// Version is this release's number, which heads its section of the changelog.
const Version = "0.7.0" + suffix

// Commit is the commit that the program was built from, or empty if go build did not record one.
func Commit() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				return s.Value
			}
		}
	}
	return ""
}

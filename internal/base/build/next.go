//go:build next

package build

// Ahead is 1 under the tag next, which makes a stand-in for the next release. It knows one more
// rules number, which has only the trial changes of package wire. It is for `drill upgrade`, and never for real data.
const Ahead = 1

const suffix = "+next"

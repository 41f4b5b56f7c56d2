// Package foreseen lets a command say what it will do under its locks before it has them. Its Once id then
// remembers that, as it does the changes of an Apply, so that another job with the id is told apart.
package foreseen

import "context"

// Run stands for the changes of a `run`, which makes none.
const Run = "run"

type key struct{}

// With returns a context for the call that takes the locks. Any bytes will do, if every repeat of the job gives the same.
func With(ctx context.Context, changes []byte) context.Context {
	return context.WithValue(ctx, key{}, changes)
}

// Changes returns what With was given, or nil.
func Changes(ctx context.Context) []byte {
	changes, _ := ctx.Value(key{}).([]byte)
	return changes
}

type repeatable struct{}

// Repeatable returns a context for the locks of a job that will have no effect but its writes.
func Repeatable(ctx context.Context) context.Context {
	return context.WithValue(ctx, repeatable{}, true)
}

// IsRepeatable reports whether ctx comes from Repeatable.
func IsRepeatable(ctx context.Context) bool { return ctx.Value(repeatable{}) != nil }

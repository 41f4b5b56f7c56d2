// Package lockledger stands in for a cluster that forgets all ids between two runs of a program, which a real one takes minutes to do.
// The profile is a file with its feed.
package lockledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
)

var ErrAlreadyCommitted = errors.New("already committed")

type Write struct {
	Name     string
	Old, New []byte
	Version  uint64
}

type Commit struct {
	Once   string
	IDs    []string
	Writes []Write
}

type Step string

func Once(id string) Step                { return Step(id) }
func Add(name string, amount int64) Step { return Step(fmt.Sprint(name, " ", amount)) }
func UntilNow() any                      { return nil }

type Client struct {
	path  string
	feed  []Commit
	spent []Step
}

func Open(_ context.Context, path string) (*Client, error) {
	c := &Client{path: path}
	text, err := os.ReadFile(path)
	return c, errors.Join(err, json.Unmarshal(text, &c.feed))
}

func (c *Client) Close() {}

func (c *Client) Changes(context.Context, string, string, any) iter.Seq2[Commit, error] {
	return func(yield func(Commit, error) bool) {
		for _, commit := range c.feed {
			yield(commit, nil)
		}
	}
}

// Apply takes an id and then changes, which it prints.
func (c *Client) Apply(_ context.Context, steps ...Step) (any, error) {
	if slices.Contains(c.spent, steps[0]) {
		return nil, ErrAlreadyCommitted
	}
	fmt.Println("posted", steps[1:])
	c.spent, c.feed = append(c.spent, steps[0]), append(c.feed, Commit{string(steps[0]), []string{string(steps[0])}, []Write{{}}})
	text, err := json.Marshal(c.feed)
	return nil, errors.Join(err, os.WriteFile(c.path, text, 0o600))
}

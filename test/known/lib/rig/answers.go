package rig

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/lockledger/lockledger"
)

var kinds = map[string]error{
	"ErrUnknownOutcome": lockledger.ErrUnknownOutcome, "ErrAlreadyCommitted": lockledger.ErrAlreadyCommitted,
	"ErrBusy": lockledger.ErrBusy, "ErrLost": lockledger.ErrLost, "ErrUnavailable": lockledger.ErrUnavailable,
	"ErrDenied": lockledger.ErrDenied, "ErrClosed": lockledger.ErrClosed,
	"DeadlineExceeded": context.DeadlineExceeded, "Canceled": context.Canceled,
}

// Kind names the documented errors that err matches, so that answers can be counted.
func Kind(err error) string {
	if err == nil {
		return "nil"
	}
	var names []string
	for name, kind := range kinds {
		if errors.Is(err, kind) {
			names = append(names, name)
		}
	}
	if names == nil {
		return "other: " + err.Error()
	}
	slices.Sort(names)
	return strings.Join(names, "+")
}

// Raised adds one to a decimal value. None is zero.
func Raised(value []byte) []byte {
	n, _ := strconv.Atoi(string(value))
	return []byte(strconv.Itoa(n + 1))
}

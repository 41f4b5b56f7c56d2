// Package sockets asks the kernel about the other end of a connection within this machine. Only Linux answers.
package sockets

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// Socket is one end of a TCP connection.
type Socket struct {
	Inode   uint32 // zero once no process has it open
	SentAll bool   // its sending side is shut
}

// OpenIn reports whether a process of the same user has the socket open.
func (s Socket) OpenIn(pid int) bool {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is well formed
	name := fmt.Sprintf("socket:[%d]", s.Inode)
	return slices.ContainsFunc(files, func(file string) bool {
		target, err := os.Readlink(file)
		return err == nil && target == name
	})
}

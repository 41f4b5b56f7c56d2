//go:build !linux

package nap

import "time"

// Alarm sleeps without occupying a thread, as For already does on this system.
type Alarm struct{}

// NewAlarm returns an Alarm, which must be closed.
func NewAlarm() (*Alarm, error) { return new(Alarm), nil }

// Sleep sleeps for at least d.
func (*Alarm) Sleep(d time.Duration) { For(d) }

// Close frees the alarm.
func (*Alarm) Close() error { return nil }

//go:build !linux

package store

func clockSetting() func() setting { return nil }

//go:build !linux

package bench

import (
	"errors"

	"github.com/prometheus/procfs"
)

func sentBy(procfs.Proc) (float64, error) { return 0, errors.ErrUnsupported }

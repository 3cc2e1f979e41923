//go:build !linux

package monitor

import (
	"errors"
	"fmt"
)

// ReserveCores requires Linux.
func ReserveCores(_, _ int) ([][]int, error) {
	return nil, fmt.Errorf("%w: CPU affinity requires Linux", errors.ErrUnsupported)
}

// RunOnAllCores calls run.
func RunOnAllCores(_ [][]int, run func() error) error { return run() }

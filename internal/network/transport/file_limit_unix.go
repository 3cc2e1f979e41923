//go:build unix

package transport

import (
	"math"
	"syscall"
)

// GetFileLimit returns how many files the process may open. The Go runtime has raised the soft
// limit to the hard limit.
func GetFileLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // The usual default remains on failure.
	return int(min(limit.Cur, math.MaxInt32))
}

//go:build !linux

package devcluster

import (
	"errors"
	"syscall"
)

// prepareChild leaves the child in the parent's process group, because only Linux can kill a child
// when its parent dies.
func prepareChild(cpus []int) (*syscall.SysProcAttr, error) {
	if len(cpus) > 0 {
		return nil, errors.New("pinning to CPUs needs Linux")
	}
	return nil, nil
}

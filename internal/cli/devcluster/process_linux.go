package devcluster

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// prepareChild configures the calling thread, which must be locked, for starting a child. The child
// inherits the thread's CPU affinity and is killed when the thread ends. It has its own process
// group, so that an interrupt from the terminal reaches only the parent.
func prepareChild(cpus []int) (*syscall.SysProcAttr, error) {
	if len(cpus) > 0 {
		var set unix.CPUSet
		for _, cpu := range cpus {
			set.Set(cpu)
		}
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return nil, fmt.Errorf("pin to CPUs %v: %w", cpus, err)
		}
	}
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}, nil
}

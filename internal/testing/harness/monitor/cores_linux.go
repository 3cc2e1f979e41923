package monitor

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReserveCores returns disjoint cores for each replica, and restricts this process and the
// processes that it starts to the remaining cores.
func ReserveCores(replicaCount, coresPerReplica int) ([][]int, error) {
	available, err := getOwnCores()
	if err != nil {
		return nil, err
	}
	replicaCores, generatorCores, err := splitCores(available, replicaCount, coresPerReplica)
	if err != nil {
		return nil, err
	}
	return replicaCores, setOwnCores(generatorCores)
}

// RunOnAllCores calls run while this process can also use replicaCores. run must not start a process.
func RunOnAllCores(replicaCores [][]int, run func() error) error {
	if len(replicaCores) == 0 {
		return run()
	}
	own, err := getOwnCores()
	if err == nil {
		err = setOwnCores(append(slices.Concat(replicaCores...), own...))
	}
	if err != nil {
		return err
	}
	return errors.Join(run(), setOwnCores(own))
}

func getOwnCores() (cores []int, err error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	for core := 0; len(cores) < mask.Count(); core++ {
		if mask.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

func setOwnCores(cores []int) error {
	var mask unix.CPUSet
	for _, core := range cores {
		mask.Set(core)
	}
	// Affinity is per thread and inherited, so repeat until a pass finds no new thread.
	isPinned := map[int]bool{}
	for previousCount := -1; previousCount != len(isPinned); {
		previousCount = len(isPinned)
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return fmt.Errorf("list threads: %w", err)
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &mask); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the CPU affinity of thread %d: %w", thread.PID, err)
			}
			isPinned[thread.PID] = true
		}
	}
	runtime.GOMAXPROCS(len(cores))
	return nil
}

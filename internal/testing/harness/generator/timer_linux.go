package generator

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd, because a Go timer can overshoot by a millisecond. The runtime polls it together
// with the sockets, so a generator that is short of CPU handles replies before it releases more requests.
type preciseTimer struct {
	*os.File
	descriptor int // File.Fd would make the file blocking.
	ticks      [8]byte
}

func newPreciseTimer() (sleepTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	return &preciseTimer{File: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor}, nil
}

func (t *preciseTimer) sleepFor(duration time.Duration) error {
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("set a timerfd to %v: %w", duration, err)
	}
	_, err := t.Read(t.ticks[:])
	return err
}

//go:build linux || darwin

package atomicfile

import (
	"os"
	"syscall"
)

// lockFile locks file until it is closed. On a file system without locks, isUnlocked is false too.
func lockFile(file *os.File) { _ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

func isUnlocked(directory *os.Root, name string) bool {
	file, err := directory.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0) // A FIFO may have replaced it.
	if err != nil {
		return false
	}
	defer file.Close()
	return syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil
}

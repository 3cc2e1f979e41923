package transport

import "golang.org/x/sys/unix"

// The Go runtime has put the descriptor in non-blocking mode.

func readWithoutBlocking(fd uintptr, buffer []byte) (int, error) { return unix.Read(int(fd), buffer) }

func writeWithoutBlocking(fd uintptr, data []byte) (int, error) { return unix.Write(int(fd), data) }

package transport

import "golang.org/x/sys/unix"

// The Go runtime has put the descriptor in non-blocking mode.

// ReadWithoutBlocking makes one system call on the socket fd.
func ReadWithoutBlocking(fd uintptr, buffer []byte) (int, error) { return unix.Read(int(fd), buffer) }

// WriteWithoutBlocking makes one system call on the socket fd.
func WriteWithoutBlocking(fd uintptr, data []byte) (int, error) { return unix.Write(int(fd), data) }

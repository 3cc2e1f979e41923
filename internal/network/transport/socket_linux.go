package transport

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls cannot block, so they bypass the scheduler, which would wake its monitor thread and hand
// the processor of a slow call to another thread. They are recvfrom and sendto rather than read and
// write, which first pass through the file layer.

// ReadWithoutBlocking makes one system call on the socket fd.
func ReadWithoutBlocking(fd uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, fd, buffer, unix.MSG_DONTWAIT)
}

// WriteWithoutBlocking makes one system call on the socket fd.
func WriteWithoutBlocking(fd uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, fd, data, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

func transferBytes(call, fd uintptr, buffer []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

package issuer

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// encodeBirthTime returns nil if the file system or the kernel does not tell when the file was created.
func encodeBirthTime(path string) []byte {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status); err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(status.Btime.Sec)), status.Btime.Nsec)
}

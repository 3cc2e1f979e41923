//go:build unix

package config

import (
	"io/fs"
	"syscall"
)

func getFileOwner(info fs.FileInfo) fileOwner {
	status := info.Sys().(*syscall.Stat_t)
	return fileOwner{userID: int(status.Uid), groupID: int(status.Gid)}
}

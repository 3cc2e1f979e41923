//go:build !linux

package diskfile

import "github.com/cockroachdb/pebble/v2/vfs"

// DropCachedPages has an effect only on Linux.
func DropCachedPages(vfs.File) {}

func dropCachedPrefix(vfs.File, int) {}

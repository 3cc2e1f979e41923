//go:build !linux

package kvstore

import "github.com/cockroachdb/pebble/v2/vfs"

func disableAccessTime(vfs.File) {}

//go:build !linux

package kvstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func readCachedBytes(vfs.File, []byte, int64) error { return errors.ErrUnsupported }

func startReadahead(vfs.File, int64, int64) {}

// Package atomicfile replaces files so that a crash leaves either the old content or the new one. The data directories
// of servers use storage/diskfile instead, whose file system tests can substitute.
package atomicfile

import (
	"errors"
	"os"
)

// ReplaceFile atomically and durably creates or replaces the entry name, never the target of a link. fillFile gets an
// empty private file, and sets its content, owner and mode. If fillFile fails, the entry is unchanged.
func ReplaceFile(directory *os.Root, name string, fillFile func(replacement *os.File) error) error {
	file, temporaryName, err := createTemporaryFile(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = fillFile(file); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = directory.Rename(temporaryName, name)
	}
	if err != nil {
		return errors.Join(err, directory.Remove(temporaryName))
	}
	listing, err := directory.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(listing.Sync(), listing.Close())
}

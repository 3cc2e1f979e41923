package datadir

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// ScrubFiles rewrites from memory the owner file, each loaded or saved key file and their mirrors, if they are damaged
// or missing, and repeats failed erasures. It returns the files with damage since the previous call, even if their
// repair has failed. It is safe for concurrent use.
func (d *Directory) ScrubFiles() (damagedPaths []string, err error) {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	unerasedPaths := d.unerasedPaths
	d.unerasedPaths = nil
	for _, path := range unerasedPaths {
		err = errors.Join(err, d.eraseCopy(path))
	}
	for _, path := range slices.Sorted(maps.Keys(d.fileContents)) {
		for _, filePath := range []string{path, path + mirrorSuffix} {
			diskfile.DropCachedFile(d.fileSystem, filePath)
			content, fileErr := diskfile.ReadFile(d.fileSystem, filePath)
			if isDamage(fileErr) || (fileErr == nil && !bytes.Equal(content, d.fileContents[path])) {
				// A crash or an earlier release can leave a file without a mirror.
				if filePath == path || !errors.Is(fileErr, fs.ErrNotExist) {
					d.damagedPaths = append(d.damagedPaths, filePath)
				}
				fileErr = d.rewriteFile(filePath, d.fileContents[path])
			}
			if !errors.Is(fileErr, fs.ErrNotExist) { // An operator may have removed the directory.
				err = errors.Join(err, fileErr)
			}
		}
	}
	damagedPaths, d.damagedPaths = d.damagedPaths, nil
	slices.Sort(damagedPaths)
	return slices.Compact(damagedPaths), err
}

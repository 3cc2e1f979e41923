package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// ScrubFiles rewrites from memory the owner file and each loaded or saved key file, if it is damaged. The next start
// would otherwise move all data aside. It is safe for concurrent use.
func (d *Directory) ScrubFiles() (repairedPaths []string, err error) {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	for _, path := range slices.Sorted(maps.Keys(d.fileContents)) {
		fileErr := diskfile.VerifyEnvelopeOnDisk(d.fileSystem, path, d.fileContents[path])
		if errors.Is(fileErr, diskfile.ErrCorrupt) {
			// In place, so that no copy of a key outlasts its erasure.
			if fileErr = diskfile.OverwriteFile(d.fileSystem, path, d.fileContents[path]); fileErr == nil {
				repairedPaths = append(repairedPaths, path)
			}
		}
		if fileErr != nil && !errors.Is(fileErr, fs.ErrNotExist) { // An operator may have removed the directory.
			err = errors.Join(err, fmt.Errorf("scrub %s: %w", path, fileErr))
		}
	}
	return repairedPaths, err
}

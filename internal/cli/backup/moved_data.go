package backup

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
)

// selectMovedData returns the name of the data that the replica has moved aside and that has the latest history,
// or "" for the current data. Beside that name, it returns an error if unreadable data may have a later history.
func (c *Company) selectMovedData() (selectedName string, err error) {
	path := c.replica.DataDirectory
	movedNames, err := datadir.ListMovedNames(vfs.Default, path)
	if len(movedNames) == 0 {
		return "", err
	}
	latest, err := c.readHistory("")
	if err != nil && !errors.Is(err, datadir.ErrEmptyDirectory) {
		return "", nil // The caller's own replay reports it.
	}
	current := latest
	var unreadableErrs []error
	for _, name := range movedNames {
		switch moved, err := c.readHistory(name); {
		case err == nil:
			if latest == nil || latest.isOutrankedBy(moved) {
				selectedName, latest = name, moved
			}
		case !c.hasRecovered(current, name) && !errors.Is(err, datadir.ErrEmptyDirectory) && !errors.Is(err, datadir.ErrWrongOwner):
			unreadableErrs = append(unreadableErrs, newUnreadableDataError(filepath.Join(path, name), err))
		}
	}
	return selectedName, errors.Join(unreadableErrs...)
}

func newUnreadableDataError(movedPath string, cause error) error {
	return fmt.Errorf("%s may hold saved writes that the replica has not recovered, and cannot be read "+
		"(to continue without them, move it out of data_directory): %w", movedPath, cause)
}

func (c *Company) readHistory(movedName string) (result *history, err error) {
	err = c.useDiskState(movedName, mvcc.Latest, func(disk *diskState) error {
		result = &disk.history
		return nil
	})
	return result, err
}

// hasRecovered reports whether the current data, whose history may be nil, has installed a key that was generated after
// the move to movedName. Its installation follows every decision in the moved data.
func (c *Company) hasRecovered(current *history, movedName string) bool {
	if current == nil {
		return false
	}
	if datadir.IsRecoveredAt(vfs.Default, c.replica.DataDirectory, movedName, c.genesis.ClusterID, current.Sequence) {
		return true
	}
	// A replica of an earlier release has left no marker.
	keys := current.Epoch.GetMemberKeys(current.Epoch.FindMember(c.replica.Company))
	if len(keys.GetActiveKey()) == 0 && keys.GetGeneration() > 0 {
		// A suspension has raised the generation and erased the keys, so the installation is the generation before.
		return datadir.HasOnlyKeysBefore(vfs.Default, c.replica.DataDirectory, movedName, keys.GetGeneration()-1)
	}
	return datadir.HasKeyAfterMove(vfs.Default, c.replica.DataDirectory, movedName, keys.GetActiveKey())
}

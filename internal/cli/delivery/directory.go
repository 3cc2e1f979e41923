package delivery

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// StateDirectory, inside the output directory, holds the manifest and unfinished files.
	StateDirectory     = ".heptad-sync"
	manifestPath       = StateDirectory + "/manifest.json"
	temporaryDirectory = StateDirectory + "/temporary"
	manifestVersion    = 1
	fileMode           = 0o600
	directoryMode      = 0o700
	// fileConcurrency overlaps fsync calls. More of them only contend in the kernel.
	fileConcurrency = 8
	// fileBatchCount files are written before the first is synced, so that they share writes of metadata.
	fileBatchCount = 64
	// inspectionInterval bounds the time between searches for missing or edited files under constant updates.
	inspectionInterval = 15 * time.Second
	// timestampMargin exceeds the granularity of a file system's timestamps.
	timestampMargin = 2 * time.Second
)

// manifest lists the files that a Directory may replace or remove.
type manifest struct {
	Version int      `json:"version"`
	Prefix  string   `json:"prefix"`
	Names   []string `json:"names"`
}

// FileAction is what happened to a file.
type FileAction string

// The actions.
const (
	FileWritten FileAction = "written"
	FileRemoved FileAction = "removed"
	FileFailed  FileAction = "failed"
)

// FileEvent reports one change to a Directory, or one failure.
type FileEvent struct {
	Name   string
	Action FileAction
	Err    error
}

// Directory keeps one file per key. All access goes through an os.Root, so neither a name nor a
// symbolic link leads outside it.
type Directory struct {
	path   string
	root   *os.Root
	lock   *os.File
	prefix string
	access FileAccess
	// keyName, if not empty, is the only name that updates describe.
	keyName string
	// values is the expected content of each file, as of the last update.
	values map[string][]byte
	// unreadableNames have a value that the last complete update could not decrypt.
	unreadableNames map[string]bool
	inspectionTime  time.Time
	// comparedFiles holds the status that each file had before its content was last compared.
	comparedFiles map[string]fileStatus
	// syncFile syncs an open directory. Tests replace it.
	syncFile func(*os.File) error
	// ownedNames is the content of the manifest, which lists a file before it is created.
	ownedNames map[string]bool
	// Writes and removals that failed stay pending, and each Apply repeats them.
	pendingWrites   map[string][]byte
	pendingRemovals map[string]bool
}

// OpenDirectory creates or resumes the output directory for prefix, and locks it until Close.
func OpenDirectory(directoryPath, prefix string, access FileAccess) (*Directory, error) {
	creator := directoryCreator{mkdir: os.Mkdir, chmod: os.Chmod, chown: os.Chown, stat: os.Stat}
	if err := creator.createDirectories(directoryPath, access); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directoryPath)
	if err != nil {
		return nil, err
	}
	d := &Directory{
		path: directoryPath, root: root, prefix: prefix, access: access, values: map[string][]byte{}, syncFile: (*os.File).Sync,
		ownedNames: map[string]bool{}, pendingWrites: map[string][]byte{}, pendingRemovals: map[string]bool{},
	}
	if d.lock, err = root.Open("."); err != nil {
		return nil, errors.Join(err, root.Close())
	}
	if err := d.loadState(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", directoryPath, err), d.Close())
	}
	return d, nil
}

func (d *Directory) loadState() error {
	if err := syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return errors.New("another process synchronizes this directory")
	} else if err != nil {
		return fmt.Errorf("lock the directory: %w", err)
	}
	content, err := d.root.ReadFile(manifestPath)
	if err == nil {
		var stored manifest
		if json.Unmarshal(content, &stored) != nil || stored.Version != manifestVersion {
			return fmt.Errorf("%s is not a manifest of version %d", manifestPath, manifestVersion)
		}
		// Otherwise a mistyped prefix would remove every file.
		if stored.Prefix != d.prefix {
			return fmt.Errorf("the directory holds the keys of %s, not of %s", stored.Prefix, d.prefix)
		}
		for _, name := range stored.Names {
			d.ownedNames[name] = true
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(d.root.RemoveAll(temporaryDirectory), d.root.MkdirAll(temporaryDirectory, directoryMode)); err != nil {
		return err
	}
	if d.access.groupID == unchangedID {
		return nil
	}
	if err := d.root.Chown(temporaryDirectory, unchangedID, d.access.groupID); err != nil {
		return fmt.Errorf("cannot assign group %d, of which this user must be a member: %w", d.access.groupID, err)
	}
	return nil
}

// ListBlockingDirectories returns the existing directories that keep out users who may read the files.
func (d *Directory) ListBlockingDirectories() (paths []string) {
	for _, name := range append([]string{"."}, slices.Sorted(maps.Keys(d.listOwnedParents()))...) {
		if info, err := d.root.Stat(name); err == nil && d.access.isBlockedBy(info) {
			paths = append(paths, path.Join(d.path, name))
		}
	}
	return paths
}

// SelectKey limits complete updates to the key keyName, unless that is empty. The other owned files then stay.
func (d *Directory) SelectKey(keyName string) { d.keyName = keyName }

// Close releases the lock and leaves the files.
func (d *Directory) Close() error { return errors.Join(d.lock.Close(), d.root.Close()) }

// Apply makes the files match update. A failure for one name does not affect the others. An empty update
// restores the files that were removed or edited.
func (d *Directory) Apply(update Update) []FileEvent {
	if update.IsComplete {
		previous := d.values
		d.values, d.pendingWrites, d.unreadableNames = map[string][]byte{}, map[string][]byte{}, map[string]bool{}
		d.inspectionTime = time.Now()
		for _, name := range update.UnreadableNames {
			d.unreadableNames[name] = true
			if value, isKnown := previous[name]; isKnown {
				d.values[name], d.pendingWrites[name] = value, value
			}
		}
		d.scheduleRemovals()
	}
	for _, name := range update.RemovedNames {
		delete(d.values, name)
		delete(d.pendingWrites, name)
		if d.ownedNames[name] {
			d.pendingRemovals[name] = true
		}
	}
	for _, entry := range update.Entries {
		d.values[entry.Name], d.pendingWrites[entry.Name] = entry.Value, entry.Value
		delete(d.pendingRemovals, entry.Name)
	}
	if err := d.repairDirectories(); err != nil {
		return []FileEvent{{Name: StateDirectory, Action: FileFailed, Err: err}}
	}
	if len(update.Entries)+len(update.RemovedNames) == 0 || time.Since(d.inspectionTime) > inspectionInterval {
		d.inspectFiles()
	}
	// Removals come first, because a file "a" may make way for "a/b".
	events := d.removeFiles()
	_, manifestErr := d.root.Lstat(manifestPath)
	names, claimEvents := d.claimNames(manifestErr != nil || slices.ContainsFunc(events, func(event FileEvent) bool { return event.Err == nil }))
	return slices.Concat(events, claimEvents, d.writeFiles(names))
}

// scheduleRemovals selects the owned files whose keys are known to have no value.
func (d *Directory) scheduleRemovals() {
	d.pendingRemovals = maps.Clone(d.ownedNames)
	maps.DeleteFunc(d.pendingRemovals, func(name string, _ bool) bool {
		_, hasValue := d.values[name]
		return hasValue || d.unreadableNames[name] || (d.keyName != "" && name != d.keyName)
	})
}

// repairDirectories creates the output directory and the temporary directory again if they were removed.
func (d *Directory) repairDirectories() error {
	opened, err := d.lock.Stat()
	if err != nil {
		return err
	}
	if current, err := os.Stat(d.path); err != nil || !os.SameFile(opened, current) {
		replacement, err := OpenDirectory(d.path, d.prefix, d.access)
		if err != nil {
			return err
		}
		_ = d.Close() // Nothing was written through these handles.
		// Of two keys that need the same path, the one that had it keeps it. Apply reports any failure.
		for name, value := range d.values {
			if d.ownedNames[name] {
				replacement.pendingWrites[name] = value
			}
		}
		replacement.claimNames(false)
		replacement.values, replacement.pendingWrites = d.values, maps.Clone(d.values)
		replacement.keyName, replacement.unreadableNames = d.keyName, d.unreadableNames
		replacement.scheduleRemovals()
		*d = *replacement
	}
	return d.root.MkdirAll(temporaryDirectory, directoryMode)
}

// fileStatus changes with any edit or replacement of a file. Unlike the modification time, no user can set its fields.
type fileStatus struct {
	device, inode uint64
	changeTimeNs  int64
}

// inspectFiles schedules a comparison of each file that may have changed since its last one.
func (d *Directory) inspectFiles() {
	previous := d.comparedFiles
	d.inspectionTime, d.comparedFiles = time.Now(), make(map[string]fileStatus, len(d.values))
	for name, value := range d.values {
		var status fileStatus
		if info, err := d.root.Lstat(name); err == nil {
			status = getFileStatus(info.Sys().(*syscall.Stat_t))
			if status.changeTimeNs < d.inspectionTime.Add(-timestampMargin).UnixNano() { // Otherwise a later edit could have the same time.
				d.comparedFiles[name] = status
			}
		}
		if compared, isCompared := previous[name]; !isCompared || compared != status {
			d.pendingWrites[name] = value
		}
	}
}

// removeFiles gives up a name only after its removal is durable. Otherwise a crash could bring back a
// deleted secret that no manifest lists.
func (d *Directory) removeFiles() []FileEvent {
	var events []FileEvent
	for _, name := range slices.Sorted(maps.Keys(d.pendingRemovals)) {
		events = append(events, FileEvent{Name: name, Action: FileFailed, Err: d.removeFile(name)})
	}
	syncErrors := map[string]error{}
	for index := range events {
		event := &events[index]
		if event.Err != nil {
			continue
		}
		parent := path.Dir(event.Name)
		for parent != "." && !d.isDirectory(parent) {
			parent = path.Dir(parent)
		}
		if _, isSynced := syncErrors[parent]; !isSynced {
			syncErrors[parent] = d.syncDirectory(parent)
		}
		if event.Err = syncErrors[parent]; event.Err == nil {
			event.Action = FileRemoved
			delete(d.pendingRemovals, event.Name)
			delete(d.ownedNames, event.Name)
		}
	}
	return events
}

// removeFile also removes the parents that become empty.
func (d *Directory) removeFile(name string) error {
	info, err := d.root.Lstat(name)
	if err == nil && info.Mode().IsRegular() {
		err = d.root.Remove(name)
	}
	if err != nil && !isAbsent(err) {
		return err
	}
	for parent := path.Dir(name); parent != "."; parent = path.Dir(parent) {
		if info, err := d.root.Lstat(parent); !isAbsent(err) && (err != nil || !info.IsDir() || d.root.Remove(parent) != nil) { // Not empty.
			break
		}
	}
	return nil
}

// isAbsent reports an error that shows that no file has the path.
func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG)
}

func (d *Directory) isDirectory(name string) bool {
	info, err := d.root.Stat(name)
	return err == nil && info.IsDir()
}

func (d *Directory) syncDirectory(name string) error {
	directory, err := d.root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(d.syncFile(directory), directory.Close())
}

// claimNames returns the pending names that may be written, after the manifest lists them durably.
func (d *Directory) claimNames(isManifestStale bool) (names []string, events []FileEvent) {
	var newNames []string
	listParents := sync.OnceValue(d.listOwnedParents)
	for _, name := range slices.Sorted(maps.Keys(d.pendingWrites)) {
		if d.ownedNames[name] {
			names = append(names, name)
		} else if err := d.checkUnused(name, listParents()); err != nil {
			events = append(events, FileEvent{Name: name, Action: FileFailed, Err: err})
		} else {
			d.ownedNames[name], newNames = true, append(newNames, name)
		}
	}
	if len(newNames) == 0 && !isManifestStale {
		return names, events
	}
	if err := d.saveManifest(); err != nil {
		for _, name := range newNames {
			delete(d.ownedNames, name)
		}
		return names, append(events, FileEvent{Name: manifestPath, Action: FileFailed, Err: err})
	}
	return append(names, newNames...), events
}

// listOwnedParents returns the directories that the owned files need, whether or not they exist.
func (d *Directory) listOwnedParents() map[string]bool {
	parents := map[string]bool{}
	for name := range d.ownedNames {
		for parent := path.Dir(name); parent != "." && !parents[parent]; parent = path.Dir(parent) {
			parents[parent] = true
		}
	}
	return parents
}

func (d *Directory) checkUnused(name string, ownedParents map[string]bool) error {
	if ownedParents[name] {
		return errors.New("the path is the directory of another key, so it cannot be a file; rename one of the keys")
	}
	if firstSegment, _, _ := strings.Cut(name, "/"); strings.EqualFold(firstSegment, StateDirectory) {
		return fmt.Errorf("the name %s is reserved; rename the key", StateDirectory)
	}
	for parent := path.Dir(name); parent != "."; parent = path.Dir(parent) {
		if d.ownedNames[parent] {
			return fmt.Errorf("%q is the file of another key, so it cannot be a directory; rename one of the keys", parent)
		}
	}
	_, err := d.root.Lstat(name)
	if err == nil {
		return errors.New("the path exists and is not a file that this command wrote; move it, or rename the key")
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *Directory) saveManifest() error {
	content, err := json.Marshal(manifest{Version: manifestVersion, Prefix: d.prefix, Names: slices.Sorted(maps.Keys(d.ownedNames))})
	if err == nil {
		err = d.replaceFiles([]string{manifestPath}, map[string][]byte{manifestPath: content})[0]
	}
	if err != nil {
		return err
	}
	return d.syncDirectory(StateDirectory)
}

func (d *Directory) writeFiles(names []string) []FileEvent {
	batches := slices.Collect(slices.Chunk(names, min(fileBatchCount, 1+len(names)/fileConcurrency)))
	batchEvents := make([][]FileEvent, len(batches))
	var group errgroup.Group
	group.SetLimit(fileConcurrency)
	for index, batch := range batches {
		group.Go(func() error {
			batchEvents[index] = d.writeBatch(batch)
			return nil
		})
	}
	_ = group.Wait() // The errors are in the events.
	events, failedWrites := slices.Concat(batchEvents...), map[string][]byte{}
	for _, event := range events {
		if event.Err != nil {
			failedWrites[event.Name] = d.pendingWrites[event.Name]
		}
	}
	for _, name := range names {
		delete(d.pendingWrites, name)
	}
	maps.Copy(d.pendingWrites, failedWrites)
	return events
}

func (d *Directory) writeBatch(names []string) []FileEvent {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return d.hasContent(name, d.pendingWrites[name]) })
	events := make([]FileEvent, len(names))
	for index, err := range d.replaceFiles(names, d.pendingWrites) {
		if events[index] = (FileEvent{Name: names[index], Action: FileWritten}); err != nil {
			events[index].Action, events[index].Err = FileFailed, err
		}
	}
	return events
}

func (d *Directory) hasContent(name string, value []byte) bool {
	info, err := d.root.Lstat(name)
	if err != nil || info.Mode() != d.access.mode || !d.access.matchesGroup(info) || info.Size() != int64(len(value)) {
		return false
	}
	content, err := d.root.ReadFile(name)
	return err == nil && bytes.Equal(content, value)
}

// replaceFiles returns one result for each of names. It syncs each content before its rename, so a
// reader or a crash sees the previous file or the new one. A rename that a crash undoes is repeated by
// the next complete update.
func (d *Directory) replaceFiles(names []string, contents map[string][]byte) []error {
	files, paths, errs := make([]*os.File, len(names)), make([]string, len(names)), make([]error, len(names))
	for index, name := range names {
		paths[index] = temporaryDirectory + "/" + rand.Text()
		if files[index], errs[index] = d.root.OpenFile(paths[index], os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode); errs[index] == nil {
			_, err := files[index].Write(contents[name])
			d.copyOwner(name, files[index])
			errs[index] = errors.Join(err, d.applyAccess(files[index]))
			startWriteback(files[index])
		}
	}
	for index, file := range files {
		if file != nil {
			errs[index] = errors.Join(errs[index], file.Sync(), file.Close())
		}
	}
	for index, name := range names {
		if errs[index] == nil {
			errs[index] = d.renameFile(paths[index], name)
		}
		if errs[index] != nil && files[index] != nil {
			errs[index] = errors.Join(errs[index], d.root.Remove(paths[index]))
		}
	}
	return errs
}

// copyOwner keeps a replaced file readable for the user to whom an administrator gave it.
func (d *Directory) copyOwner(name string, replacement *os.File) {
	if info, err := d.root.Lstat(name); err == nil && info.Mode().IsRegular() {
		owner := info.Sys().(*syscall.Stat_t)
		_ = replacement.Chown(int(owner.Uid), int(owner.Gid)) // Without the privilege, a current file is better than a stale one.
	}
}

// applyAccess sets the group first, so that the mode never opens the file to another one.
func (d *Directory) applyAccess(file *os.File) error {
	if d.access.groupID != unchangedID {
		if err := file.Chown(unchangedID, d.access.groupID); err != nil {
			return err
		}
	}
	return file.Chmod(d.access.mode)
}

func (d *Directory) renameFile(temporaryPath, name string) error {
	if parent := path.Dir(name); parent != "." {
		creator := directoryCreator{mkdir: d.root.Mkdir, chmod: d.root.Chmod, chown: d.root.Chown, stat: d.root.Stat}
		if err := creator.createDirectories(parent, d.access); err != nil {
			return err
		}
	}
	return d.root.Rename(temporaryPath, name)
}

package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// The owner file and each key file have a mirror with the same content. It is written after the file, and erased before
// it. Releases without mirrors erase a key's mirror at their start, by its suffix, so it outlasts no retired key.
const mirrorSuffix = ".mirror" + diskfile.TemporarySuffix

// readMirroredFile returns the content of the file at path, or that of its mirror if the file is missing or
// damaged. If both fail, it returns the file's error. The last call of decode has the returned content.
func (d *Directory) readMirroredFile(path string, decode func(content []byte) error) ([]byte, error) {
	readFile := func(path string) ([]byte, error) {
		content, err := diskfile.ReadFile(d.fileSystem, path)
		if err != nil {
			return nil, err
		}
		return content, decode(content)
	}
	content, err := readFile(path)
	if !isDamage(err) {
		return content, err
	}
	content, mirrorErr := readFile(path + mirrorSuffix)
	if errors.Is(err, fs.ErrNotExist) || mirrorErr == nil {
		return content, mirrorErr
	}
	return nil, err
}

// isDamage reports whether err shows that a copy is missing, invalid or unreadable.
func isDamage(err error) bool {
	return errors.Is(err, diskfile.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || diskfile.IsDamageReport(err)
}

// absorbDamage returns err, the result of an operation on the copy at path, unless it reports damage, which the next
// ScrubFiles returns. The caller holds fileMutex.
func (d *Directory) absorbDamage(path string, err error) error {
	if !diskfile.IsDamageReport(err) {
		return err
	}
	d.damagedPaths = append(d.damagedPaths, path)
	return nil
}

// writeMirroredFile durably writes a file and its mirror, and keeps content for ScrubFiles. The caller holds fileMutex.
func (d *Directory) writeMirroredFile(path string, content []byte) error {
	if err := d.writeCopy(path, content); err != nil {
		return err
	}
	if err := d.absorbDamage(path+mirrorSuffix, d.writeCopy(path+mirrorSuffix, content)); err != nil {
		return err
	}
	d.fileContents[path] = content
	return nil
}

// writeCopy durably gives the file at path content. When it is repeated, as after ErrDiskFull, it frees no block that
// holds a key.
func (d *Directory) writeCopy(path string, content []byte) error {
	if stored, err := diskfile.ReadFile(d.fileSystem, path); err == nil && bytes.Equal(stored, content) {
		return diskfile.SyncDirectory(d.fileSystem, d.fileSystem.PathDir(path))
	}
	if err := d.eraseFile(path + diskfile.TemporarySuffix); err != nil {
		return err
	}
	return diskfile.WriteFileAtomically(d.fileSystem, path, content)
}

// rewriteFile replaces a damaged or missing file. It first erases what is left of a key.
func (d *Directory) rewriteFile(path string, content []byte) error {
	_ = d.overwriteWithZeros(path) // The file may be missing, or have a damaged inode.
	if err := d.writeCopy(path, content); err != nil {
		return fmt.Errorf("rewrite %s: %w", path, err)
	}
	return nil
}

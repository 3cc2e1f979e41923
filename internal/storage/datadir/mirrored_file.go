package datadir

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// The owner file and each key file have a mirror with the same content. It is written after the file, and erased before
// it. Releases without mirrors erase a key's mirror at their start, by its suffix, so it outlasts no retired key.
const mirrorSuffix = ".mirror" + diskfile.TemporarySuffix

// readMirroredFile returns the content of the file at path, or that of its mirror if the file is missing or decode
// reports ErrCorrupt. If both fail, it returns the file's error. The last call of decode has the returned content.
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

func isDamage(err error) bool {
	return errors.Is(err, diskfile.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}

// writeMirroredFile durably writes a file and its mirror, and keeps content for ScrubFiles. The caller holds fileMutex.
func (d *Directory) writeMirroredFile(path string, content []byte) error {
	for _, filePath := range []string{path, path + mirrorSuffix} {
		if err := diskfile.WriteFileAtomically(d.fileSystem, filePath, content); err != nil {
			return err
		}
	}
	d.fileContents[path] = content
	return nil
}

// rewriteFile replaces a damaged or missing file. It first erases what is left of a key.
func (d *Directory) rewriteFile(path string, content []byte) error {
	_ = d.overwriteWithZeros(path) // The file may be missing, or have a bad sector.
	if err := d.eraseFile(path + diskfile.TemporarySuffix); err != nil {
		return err
	}
	if err := diskfile.WriteFileAtomically(d.fileSystem, path, content); err != nil {
		return fmt.Errorf("rewrite %s: %w", path, err)
	}
	return nil
}

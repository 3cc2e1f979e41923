// Package volume fills and empties a server's volume from inside a container that has no shell.
package volume

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/base/atomicfile"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// lockFileName is locked by a running replica or issuer in its data directory.
const lockFileName = "LOCK"

// ErrInvalidArchive reports input that is not a complete gzip-compressed tar archive of regular files.
var ErrInvalidArchive = errors.New("invalid archive")

// lockDirectory fails while a server uses directory. A directory that no server has opened needs no lock.
func lockDirectory(directory string) (unlock func(), err error) {
	path := filepath.Join(directory, lockFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return func() {}, nil
	}
	lock, err := vfs.Default.Lock(path)
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; stop its server first: %w", directory, err)
	}
	return func() { _ = lock.Close() }, nil // Nothing was written through it.
}

// ExportDirectory writes the files of directory to output as a tar archive. Most of the data is ciphertext, so
// gzip only adds its length and checksum, by which ImportDirectory detects a stream that was cut off.
func ExportDirectory(directory string, output io.Writer) error {
	unlock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer unlock()
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	stream, _ := gzip.NewWriterLevel(output, gzip.NoCompression) // Fails only for an unknown level.
	archive := tar.NewWriter(stream)
	if err := archive.AddFS(exportedFS{root.FS()}); err != nil {
		return err // Without its trailer, the output cannot pass for a complete archive.
	}
	return errors.Join(archive.Close(), stream.Close())
}

// exportedFS omits the lock file, because closing any descriptor of it would release the POSIX lock. It also omits
// unreadable mirrors, spares and other temporary files, which a server does not need.
type exportedFS struct{ fs.FS }

func (f exportedFS) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(f.FS, name)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		return f.isOmitted(path.Join(name, entry.Name()))
	}), err
}

func (f exportedFS) isOmitted(name string) bool {
	if !strings.HasSuffix(name, diskfile.TemporarySuffix) {
		return name == lockFileName
	}
	file, err := f.Open(name)
	if err == nil {
		defer file.Close()
		_, err = io.Copy(io.Discard, file)
	}
	return diskfile.IsDamageReport(err)
}

// ImportDirectory creates directory from an archive, atomically and durably. If directory has any entry, that
// needs mayReplace, and the previous directory is renamed to previousPath.
func ImportDirectory(directory string, input io.Reader, mayReplace bool) (previousPath string, err error) {
	if directory, err = filepath.Abs(directory); err != nil {
		return "", err
	}
	err = atomicfile.UseStagingDirectory(directory, "import", func(staging string) error {
		previousPath, err = importThroughStaging(directory, staging, input, mayReplace)
		return err
	})
	return previousPath, err
}

func importThroughStaging(
	directory, staging string, input io.Reader, mayReplace bool,
) (previousPath string, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if len(entries) > 0 && !mayReplace {
		return "", fmt.Errorf("%w: %s is not empty; add --replace to move it aside", fs.ErrExist, directory)
	}
	unlock, err := lockDirectory(directory)
	if err != nil {
		return "", err
	}
	defer unlock()
	if err := extractArchive(input, staging); err != nil {
		return "", err
	}
	if len(entries) > 0 {
		previousPath = directory + ".replaced-" + time.Now().UTC().Format("20060102T150405.000Z")
		err = os.Rename(directory, previousPath)
	} else if err = os.Remove(directory); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err != nil {
		return "", err
	}
	return previousPath, errors.Join(os.Rename(staging, directory), config.SyncDirectory(filepath.Dir(directory)))
}

// extractArchive creates no link, so no entry can lead outside outputDirectory.
func extractArchive(input io.Reader, outputDirectory string) error {
	stream, err := gzip.NewReader(input)
	if err != nil {
		return fmt.Errorf("%w: expected the output of `heptad volume export`: %w", ErrInvalidArchive, err)
	}
	for archive := tar.NewReader(stream); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidArchive, err)
		}
		if err := extractEntry(header, archive, outputDirectory); err != nil {
			return err
		}
	}
	if _, err := io.Copy(io.Discard, stream); err != nil { // This verifies the checksum.
		return fmt.Errorf("%w: %w", ErrInvalidArchive, err)
	}
	return filepath.WalkDir(outputDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return config.SyncDirectory(path)
	})
}

func extractEntry(header *tar.Header, content io.Reader, outputDirectory string) error {
	isDirectory := header.Typeflag == tar.TypeDir
	if !filepath.IsLocal(header.Name) || (!isDirectory && header.Typeflag != tar.TypeReg) {
		return fmt.Errorf("%w: entry %.200q, expected a regular file or a directory with a relative path", ErrInvalidArchive, header.Name)
	}
	path := filepath.Join(outputDirectory, header.Name)
	if isDirectory {
		return os.MkdirAll(path, config.PrivateDirectoryMode)
	}
	if err := os.MkdirAll(filepath.Dir(path), config.PrivateDirectoryMode); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, config.PrivateFileMode)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: it ends within %.200q", ErrInvalidArchive, header.Name)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

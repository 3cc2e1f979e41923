package atomicfile

import (
	"crypto/rand"
	"os"
	"regexp"
	"time"
)

const (
	temporaryPrefix = ".heptad-"
	privateFileMode = 0o600
	// maxListedNameCount bounds the search in a directory that another user can fill.
	maxListedNameCount = 1 << 16
	// emptyFileLifetime covers the time between a temporary file's creation and its lock.
	emptyFileLifetime = time.Hour
)

var temporaryNamePattern = regexp.MustCompile(`^` + regexp.QuoteMeta(temporaryPrefix) + `[A-Z2-7]{26,}$`)

// createTemporaryFile creates a private file in directory, which the caller renames or removes before it closes it.
// If the process is killed, the next call for that directory deletes the file, which may hold a key or a backup.
func createTemporaryFile(directory *os.Root) (file *os.File, name string, err error) {
	removeAbandonedFiles(directory)
	name = temporaryPrefix + rand.Text()
	if file, err = directory.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, privateFileMode); err == nil {
		lockFile(file)
	}
	return file, name, err
}

// removeAbandonedFiles ignores errors, because another user's file must not prevent a write.
func removeAbandonedFiles(directory *os.Root) {
	listing, err := directory.Open(".")
	if err != nil {
		return
	}
	defer listing.Close()
	names, _ := listing.Readdirnames(maxListedNameCount)
	for _, name := range names {
		if !temporaryNamePattern.MatchString(name) {
			continue
		}
		info, err := directory.Lstat(name)
		if err == nil && info.Mode().IsRegular() && (info.Size() > 0 || time.Since(info.ModTime()) > emptyFileLifetime) && isUnlocked(directory, name) {
			_ = directory.Remove(name)
		}
	}
}

package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// ReadKeyFiles returns the wrapping keys in path, and those in the files of ListNewRootKeyFiles.
func ReadKeyFiles(path string) (content []byte, err error) {
	content, err = ReadFile(path)
	for _, laterPath := range ListNewRootKeyFiles(path) {
		later, laterErr := ReadFile(laterPath)
		if content = append(append(content, '\n'), later...); laterErr != nil || errors.Is(err, fs.ErrNotExist) {
			err = laterErr
		}
	}
	return content, err
}

// ListNewRootKeyFiles returns the paths of the files NAME-ID.pem beside path, which hold the wrapping keys of new roots.
func ListNewRootKeyFiles(path string) (paths []string) {
	directory, name := filepath.Split(path)
	entries, _ := os.ReadDir(directory + ".") // A directory that cannot be listed offers no further key.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), strings.TrimSuffix(name, ".pem")+"-") && filepath.Ext(entry.Name()) == ".pem" {
			paths = append(paths, directory+entry.Name())
		}
	}
	return paths
}

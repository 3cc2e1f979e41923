package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// ReadKeyFiles returns the wrapping keys in path, and those that a new root has brought in files NAME-ID.pem beside it.
func ReadKeyFiles(path string) (content []byte, err error) {
	directory, name := filepath.Split(path)
	content, err = ReadFile(path)
	entries, _ := os.ReadDir(directory + ".") // A directory that cannot be listed offers no further key.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), strings.TrimSuffix(name, ".pem")+"-") || filepath.Ext(entry.Name()) != ".pem" {
			continue
		}
		later, laterErr := ReadFile(directory + entry.Name())
		if content = append(append(content, '\n'), later...); laterErr != nil || errors.Is(err, fs.ErrNotExist) {
			err = laterErr
		}
	}
	return content, err
}

package csi

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
	"sigs.k8s.io/secrets-store-csi-driver/provider/v1alpha1"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/vaultdata"
)

const (
	// maxVolumeBytes is the size of the largest response that the driver accepts by default.
	maxVolumeBytes   = 4 << 20
	maxFileNameBytes = 255
	// emptyMarkerPath is the only file of a volume without keys. After a response without files, the driver
	// would keep the previous ones.
	emptyMarkerPath = ".empty"
)

// checkFilePath accepts the paths that the driver can create inside the volume. It reserves those that start with "..".
func checkFilePath(filePath string) error {
	isLong := func(name string) bool { return len(name) > maxFileNameBytes }
	isReserved := filePath == "." || strings.HasPrefix(filePath, "..")
	if !fs.ValidPath(filePath) || isReserved || strings.ContainsRune(filePath, 0) || slices.ContainsFunc(strings.Split(filePath, "/"), isLong) {
		return fmt.Errorf(`path is %.300q, expected a relative path that does not start with "..", without "." or ".." segments, `+
			"and with names of at most %d bytes", filePath, maxFileNameBytes)
	}
	return nil
}

// checkFilePaths also requires that no two files need the same path.
func checkFilePaths(objects []object) error {
	keysByPath := map[string]string{}
	for _, o := range objects {
		if err := checkFilePath(o.Path); err != nil {
			return fmt.Errorf("%s: %w", o.Key, err)
		}
		if other, isTaken := keysByPath[o.Path]; isTaken {
			return fmt.Errorf("%s and %s both have the path %q; set path for one of them", other, o.Key, o.Path)
		}
		keysByPath[o.Path] = o.Key
	}
	for _, o := range objects {
		for parent := path.Dir(o.Path); parent != "."; parent = path.Dir(parent) {
			if other, isTaken := keysByPath[parent]; isTaken {
				return fmt.Errorf("the path %q is both the file of %s and a directory of %s", parent, other, o.Key)
			}
		}
	}
	return nil
}

// expandPrefixes returns one object for each file. keys must include all keys under the prefixes that have a value.
func expandPrefixes(objects []object, keys []string) (expanded []object, err error) {
	for _, o := range objects {
		if o.Key != "" {
			expanded = append(expanded, o)
			continue
		}
		for _, key := range keys {
			if suffix, isUnderPrefix := strings.CutPrefix(key, o.Prefix); isUnderPrefix {
				expanded = append(expanded, object{Key: key, Path: path.Join(o.Path, suffix), mode: o.mode})
			}
		}
	}
	if len(expanded) > client.MaxGetManyKeys {
		return nil, fmt.Errorf("%w: the objects select more than %d files; split them among volumes", client.ErrInvalid, client.MaxGetManyKeys)
	}
	if err := checkFilePaths(expanded); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalid, err)
	}
	return expanded, nil
}

// readCurrentVersions lists the prefixes and reads the objects without a version in one state, so the files hold
// all of a transaction or none.
func readCurrentVersions(ctx context.Context, session *client.Session, objects []object) (map[string]client.Secret, error) {
	var selection client.Selection
	for _, o := range objects {
		if o.Key == "" {
			selection.Prefixes = append(selection.Prefixes, o.Prefix)
		} else if o.version == 0 {
			selection.Keys = append(selection.Keys, o.Key)
		}
	}
	results, err := session.GetSelection(ctx, selection)
	secrets := map[string]client.Secret{}
	for _, result := range results {
		if result.Err != nil {
			return nil, result.Err
		}
		secrets[result.Key] = result.Secret
	}
	return secrets, err
}

// readFiles returns the whole content of a volume.
func readFiles(ctx context.Context, session *client.Session, objects []object) (*v1alpha1.MountResponse, error) {
	if _, err := expandPrefixes(objects, nil); err != nil { // A conflict among the named keys' paths needs no read.
		return nil, err
	}
	currentSecrets, err := readCurrentVersions(ctx, session, objects)
	if err != nil {
		return nil, err
	}
	files, err := expandPrefixes(objects, slices.Sorted(maps.Keys(currentSecrets)))
	if err != nil {
		return nil, err
	}
	response, responseBytes := &v1alpha1.MountResponse{}, 0
	addFile := func(filePath string, mode int32, content []byte, version uint64) {
		entry := &v1alpha1.MountResponse{
			Files:         []*v1alpha1.File{{Path: filePath, Mode: mode, Contents: content}},
			ObjectVersion: []*v1alpha1.ObjectVersion{{Id: filePath, Version: strconv.FormatUint(version, 10)}},
		}
		responseBytes += proto.Size(entry) // The encoding of a repeated field concatenates its elements.
		response.Files = append(response.Files, entry.Files...)
		response.ObjectVersion = append(response.ObjectVersion, entry.ObjectVersion...)
	}
	if len(files) == 0 {
		addFile(emptyMarkerPath, defaultFileMode, nil, 0)
	}
	for _, file := range files {
		secret := currentSecrets[file.Key]
		if file.version != 0 {
			if secret, err = session.GetVersion(ctx, file.Key, file.version); err != nil {
				return nil, err
			}
		}
		if file.Field != "" {
			if secret.Value, err = vaultdata.SelectField(secret.Value, file.Field); err != nil {
				return nil, fmt.Errorf("%w: %s: %w", client.ErrInvalid, file.Key, err)
			}
		}
		addFile(file.Path, file.mode, secret.Value, secret.Version)
		if responseBytes > maxVolumeBytes {
			return nil, fmt.Errorf("%w: the files and their paths exceed %d bytes; split them among volumes",
				client.ErrInvalid, maxVolumeBytes)
		}
	}
	return response, nil
}

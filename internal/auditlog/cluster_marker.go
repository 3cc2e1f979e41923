package auditlog

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/diskfile"
)

// clusterMarkerPrefix and a cluster ID name an empty file in the directory of a log.
const clusterMarkerPrefix = "cluster-"

// openClusterLog first archives a log that another cluster has marked: a restore cannot reach an
// audit directory on another disk. A log without a marker counts as this cluster's.
func openClusterLog(options Options, name string, maxBytes int64) (*Segments, error) {
	fileSystem, markerName := options.FileSystem, clusterMarkerPrefix+options.ClusterID.String()
	path := fileSystem.PathJoin(options.Directory, name)
	names, err := fileSystem.List(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if slices.Contains(names, markerName) {
		return OpenSegments(fileSystem, path, maxBytes)
	}
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, clusterMarkerPrefix) }) {
		if err := fileSystem.Rename(path, path+".before-restore-"+time.Now().UTC().Format("20060102T150405.000Z")); err != nil {
			return nil, err
		}
	}
	segments, err := OpenSegments(fileSystem, path, maxBytes)
	if err != nil {
		return nil, err
	}
	// A log on a full disk must stay readable, so a failure leaves the marker to the next start.
	if marker, err := diskfile.OpenPrivateFile(fileSystem, fileSystem.PathJoin(path, markerName)); err == nil {
		segments.hasNewFile, segments.pendingError = true, marker.Close()
	}
	return segments, nil
}

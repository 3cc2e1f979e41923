package auditlog

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

// clusterMarkerPrefix and a cluster ID name an empty file in the directory of a log.
const clusterMarkerPrefix = "cluster-"

// openClusterLog first archives what another cluster has written: a restore cannot reach an audit
// directory on another disk. Earlier releases neither write nor read the marker.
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
	otherMarkers := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, clusterMarkerPrefix) })
	// No earlier release runs a cluster of such a plan, so none of its records precedes its marker.
	isMarkerRequired := options.Restore != nil && options.Restore.Plan.KeepsWithdrawals()
	switch {
	case options.Restore != nil && !isMarkerRequired:
		if err := archivePreviousSegments(fileSystem, path, name, options.Restore.Plan, otherMarkers); err != nil {
			return nil, err
		}
	case len(otherMarkers) > 0 || isMarkerRequired && len(names) > 0:
		if err := fileSystem.Rename(path, buildArchivePath(path)); err != nil {
			return nil, err
		}
	}
	segments, err := OpenSegments(fileSystem, path, maxBytes)
	if err != nil {
		return nil, err
	}
	// Any other log must stay readable on a full disk, so a failure leaves its marker to the next start.
	if err := createMarker(fileSystem, path, markerName); err != nil && isMarkerRequired {
		return nil, err
	}
	return segments, nil
}

func buildArchivePath(path string) string {
	return path + ".before-restore-" + time.Now().UTC().Format("20060102T150405.000Z")
}

func createMarker(fileSystem vfs.FS, path, markerName string) error {
	markerPath := fileSystem.PathJoin(path, markerName)
	marker, err := diskfile.OpenPrivateFile(fileSystem, markerPath)
	if err != nil {
		return err
	}
	if err := errors.Join(marker.Close(), diskfile.SyncDirectory(fileSystem, path)); err != nil {
		return errors.Join(err, fileSystem.Remove(markerPath)) // The next call would take it for durable.
	}
	return nil
}

// archivePreviousSegments divides a log to which the earlier release that wrote plan may have appended.
func archivePreviousSegments(fileSystem vfs.FS, path, logName string, plan *membership.RestorePlan, otherMarkers []string) error {
	segments, err := OpenSegments(fileSystem, path, 0)
	if err != nil {
		return err
	}
	names := otherMarkers
	for company, stream := range segments.streams {
		for _, segment := range stream.segments {
			// The servers stop before the plan is written, and no two processes share a segment.
			isPrevious := int64(segment.FirstKey) < plan.TimeNs
			if logName == changeLogName {
				sequence, isReadable := readFirstSequence(segments, company, segment)
				if !isReadable {
					continue
				}
				isPrevious = sequence < plan.GetNumberFloor()
			}
			if !isPrevious {
				break
			}
			names = append(names, fileSystem.PathBase(segments.buildPath(company, segment)))
		}
	}
	if len(names) == 0 {
		return nil
	}
	archivePath := buildArchivePath(path)
	if err := diskfile.CreateDirectory(fileSystem, archivePath); err != nil {
		return err
	}
	for _, name := range names {
		if err := fileSystem.Rename(fileSystem.PathJoin(path, name), fileSystem.PathJoin(archivePath, name)); err != nil {
			return err
		}
	}
	return errors.Join(diskfile.SyncDirectory(fileSystem, archivePath), diskfile.SyncDirectory(fileSystem, path))
}

// readFirstSequence returns the sequence number of the first entry in a segment of the change log.
func readFirstSequence(segments *Segments, company string, segment Segment) (sequence uint64, isReadable bool) {
	frames, _ := segments.ReadFrames(company, segment) // A failed read yields no frame.
	if len(frames) == 0 {
		return 0, false
	}
	var run wire.AuditRun
	var entry wire.AuditEntry
	content, err := audit.DecompressFrame(frames[0].Content)
	if err != nil || run.UnmarshalVT(content) != nil || len(run.Entries) == 0 || entry.UnmarshalVT(run.Entries[0]) != nil {
		return 0, false
	}
	return entry.Sequence, true
}

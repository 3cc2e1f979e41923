package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The recovery marker of data that was moved aside holds a cluster ID and a sequence number. That block of the cluster
// follows every decision and lock in the data. MoveAside removes the marker of data that was put back.
const (
	recoveryFileName = "RECOVERED"
	recoveryMagic    = "HEPTADRE"
	sequenceBytes    = 8
)

// MarkRecovered records that the block at sequence follows the installation of a key that was generated after the moves
// to movedNames. It keeps an earlier marker.
func MarkRecovered(fileSystem vfs.FS, path string, movedNames []string, clusterID wire.Digest, sequence uint64) error {
	payload := binary.LittleEndian.AppendUint64(clusterID[:], sequence)
	content := diskfile.EncodeEnvelope(recoveryMagic, diskfile.FormatVersion, payload)
	var err error
	for _, name := range movedNames {
		if !IsRecoveredAt(fileSystem, path, name, clusterID, sequence) {
			markerPath := fileSystem.PathJoin(path, name, recoveryFileName)
			err = errors.Join(err, diskfile.WriteFileAtomically(fileSystem, markerPath, content))
		}
	}
	return err
}

// IsRecoveredAt reports whether a marker shows that the cluster's history up to sequence supersedes the data of
// movedName. An earlier copy of the disk does not reach that block.
func IsRecoveredAt(fileSystem vfs.FS, path, movedName string, clusterID wire.Digest, sequence uint64) bool {
	content, readErr := diskfile.ReadFile(fileSystem, fileSystem.PathJoin(path, movedName, recoveryFileName))
	payload, _, err := diskfile.DecodeEnvelope(recoveryMagic, content)
	encoded, isOfCluster := bytes.CutPrefix(payload, clusterID[:])
	isValid := readErr == nil && err == nil && isOfCluster && len(encoded) == sequenceBytes
	return isValid && binary.LittleEndian.Uint64(encoded) <= sequence
}

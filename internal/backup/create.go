package backup

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxInFlightBytes keeps the requested chunks within a replica's send queue. Each counts as at least
// its share of the reads that a replica serves at a time.
const (
	maxInFlightBytes = wire.MaxReplicaMessageBytes
	minReadBytes     = maxInFlightBytes / wire.MaxBackupReadCount
)

// Create streams a certified checkpoint from the replica of session's company into a new file.
// timeout applies to the certification and to each part.
func Create(ctx context.Context, session *client.Session, trustPath, path string, timeout time.Duration, progress Progress) (Info, error) {
	if err := checkAbsent(path); err != nil {
		return Info{}, err
	}
	requestContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	checkpoint, err := session.RequestCheckpoint(requestContext)
	if err != nil {
		return Info{}, err
	}
	trust, err := config.LoadTrust(trustPath) // The session may just have updated it.
	if err != nil {
		return Info{}, err
	}
	readPart := func(part int) ([]byte, error) {
		partContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return checkpoint.ReadPart(partContext, uint32(part))
	}
	header := &wire.BackupHeader{Certificate: &wire.CheckpointCertificate{}}
	if err := wire.DecodeBounded(checkpoint.Certificate, header.Certificate); err != nil {
		return Info{}, err
	}
	if header.Manifest, err = readPart(0); err != nil {
		return Info{}, err
	}
	manifest, err := mvcc.DecodeManifest(header.Manifest)
	if err != nil {
		return Info{}, fmt.Errorf("%w: %w", ErrInvalidBackup, err)
	}
	inFlight := semaphore.NewWeighted(maxInFlightBytes)
	return writeFile(ctx, path, header, trust, func(index int) ([]byte, error) {
		weight := min(max(manifest.GetChunkBytes(index), minReadBytes), maxInFlightBytes)
		if err := inFlight.Acquire(ctx, weight); err != nil {
			return nil, err
		}
		defer inFlight.Release(weight)
		return readPart(index + 1)
	}, progress)
}

package backup

import (
	"context"
	"fmt"
	"sync"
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

// partTimer fires when parts are pending and none has started or ended for timeout.
type partTimer struct {
	timeout      time.Duration
	timer        *time.Timer
	mutex        sync.Mutex
	pendingCount int
}

func (t *partTimer) addPending(delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pendingCount += delta; t.pendingCount == 0 {
		t.timer.Stop()
	} else {
		t.timer.Reset(t.timeout)
	}
}

// Create streams a certified checkpoint from the replica of session's company into a new file.
// timeout applies to the certification and to the time between two parts, which queue behind one another.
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
	partContext, cancelParts := context.WithCancelCause(ctx)
	defer cancelParts(nil)
	timer := &partTimer{timeout: timeout, timer: time.AfterFunc(timeout, func() { cancelParts(context.DeadlineExceeded) })}
	readPart := func(part int) ([]byte, error) {
		timer.addPending(1)
		defer timer.addPending(-1)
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

package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

const checkpointRetryInterval = 500 * time.Millisecond

// Checkpoint is a state that a quorum has certified, and that the replica of the session's company
// holds until a minute after the last read, or until the company requests another. `heptad backup
// create` verifies its parts and writes them to a file; docs/internals/backup-format.md gives their formats.
type Checkpoint struct {
	Sequence uint64
	// Certificate holds the quorum's signatures.
	Certificate []byte
	session     *Session
	member      int
}

// RequestCheckpoint has every replica take a checkpoint now, for a backup. It needs an operator or
// PermissionBackup. A company gets one checkpoint in two seconds, and a further request waits.
func (s *Session) RequestCheckpoint(ctx context.Context) (*Checkpoint, error) {
	member, err := s.client.trust.findMember(s.company)
	if err != nil {
		return nil, err
	}
	command := &wire.MembershipCommand{Kind: &wire.MembershipCommand_RequestCheckpoint{RequestCheckpoint: true}}
	result, err := s.sendCommand(ctx, s.company, command)
	for errors.Is(err, ErrRateLimited) {
		select {
		case <-time.After(checkpointRetryInterval):
			result, err = s.sendCommand(ctx, s.company, command)
		case <-ctx.Done():
			return nil, err
		}
	}
	if err != nil {
		return nil, err
	}
	certificate, err := s.replicas.CertifyCheckpoint(ctx, result.Sequence)
	if err != nil {
		return nil, err
	}
	return &Checkpoint{Sequence: result.Sequence, Certificate: wire.Encode(certificate), session: s, member: member}, nil
}

// ReadPart returns the manifest for part 0 and chunk i for part i+1, unverified. It is safe for
// concurrent use, with up to 8 MiB outstanding. It asks again after a lost connection, until ctx ends.
func (c *Checkpoint) ReadPart(ctx context.Context, part uint32) ([]byte, error) {
	reply, err := c.session.replicas.FetchBackupPart(ctx, c.member, c.Sequence, &part)
	for err != nil && hostapi.GetRefusalReason(err) == 0 && ctx.Err() == nil && c.session.replicas.CheckOpen() == nil {
		select {
		case <-time.After(checkpointRetryInterval):
			reply, err = c.session.replicas.FetchBackupPart(ctx, c.member, c.Sequence, &part)
		case <-ctx.Done():
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read part %d of checkpoint %d from the replica of %s: %w", part, c.Sequence, c.session.company, err)
	}
	return reply.Data, nil
}

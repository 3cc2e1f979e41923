package heptadtarget

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

const (
	pollInterval = 20 * time.Millisecond
	// faultStatusTimeout keeps a paused replica, which never answers, from delaying a fault.
	faultStatusTimeout = 50 * time.Millisecond
)

// incarnation is one run of a replica's process. Its counters start at zero.
type incarnation struct {
	company     string
	startTimeNs int64
}

func (s *system) getReplica(replica int) *devcluster.Process {
	return s.cluster.Companies[replica].Replica
}

func (s *system) StartReplica(replica int) error  { return s.getReplica(replica).Start() }
func (s *system) EraseReplica(replica int) error  { return s.getReplica(replica).Wipe() }
func (s *system) PauseReplica(replica int) error  { return s.getReplica(replica).Pause() }
func (s *system) ResumeReplica(replica int) error { return s.getReplica(replica).Resume() }
func (s *system) KillReplica(replica int) error   { return s.getReplica(replica).Kill() }

// readStatus also records each replica's handshake count, which ends with its process.
func (s *system) readStatus(ctx context.Context) (client.ClusterStatus, error) {
	status, err := s.operators[0].GetStatus(ctx)
	if err == nil && status.Primary == "" {
		err = errors.New("no replica answered the status request")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range status.Members {
		key := incarnation{member.Company, member.StartTime.UnixNano()}
		s.handshakeCounts[key] = max(s.handshakeCounts[key], member.HandshakeCount)
		s.recordReplicaCounters(key, member)
	}
	return status, err
}

func (s *system) ReadCounters(ctx context.Context) (report.Counters, error) {
	status, err := s.readStatus(ctx)
	counters := report.Counters{ViewChangeCount: status.View, EpochCount: status.Epoch}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, count := range s.handshakeCounts {
		counters.TLSHandshakeCount += count
	}
	counters.RuleCounts = s.sumRuleCounts()
	return counters, err
}

func (s *system) GetPrimary(ctx context.Context) (int, error) {
	shortContext, cancel := context.WithTimeout(ctx, faultStatusTimeout)
	defer cancel()
	status, err := s.readStatus(shortContext)
	if err != nil || !status.HasQuorum {
		status, err = s.readStatus(ctx)
	}
	// In an overload, a status request can time out on every replica.
	for err != nil && ctx.Err() == nil {
		time.Sleep(pollInterval)
		status, err = s.readStatus(ctx)
	}
	return slices.Index(s.GetCompanies(), status.Primary), err
}

func (s *system) RotateKeys(ctx context.Context, replica int) error {
	initial, err := s.readEpoch(ctx, nil)
	if err != nil {
		return err
	}
	if _, err := s.operators[replica].RotateMember(ctx); err != nil {
		return err
	}
	for {
		current, err := s.readEpoch(ctx, nil)
		if err != nil {
			return fmt.Errorf("wait for a key generation above %d: %w", initial.Keys[replica].Generation, err)
		}
		if current.Keys[replica].Generation > initial.Keys[replica].Generation {
			return nil
		}
		time.Sleep(pollInterval)
	}
}

func (s *system) RevokeKey(ctx context.Context, replica int) error {
	revoker := s.operators[(replica+1)%len(s.operators)]
	for {
		result, err := revoker.RevokeMemberKey(ctx, s.cluster.Companies[replica].Name)
		if errors.Is(err, client.ErrNotFound) && result.Receipt != nil {
			continue // A scheduled rotation replaced the key before the command executed.
		}
		if err == nil {
			s.mutex.Lock()
			s.revocations = append(s.revocations, checker.Revocation{Member: replica, Sequence: result.Sequence})
			s.mutex.Unlock()
		}
		return err
	}
}

package client

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrUnsafeToStop reports that the other members could not keep a quorum. It matches ErrNoQuorum.
var ErrUnsafeToStop = fmt.Errorf("%w after this stop", ErrNoQuorum)

// MemberHealth is the part of a MemberStatus that an operator acts on. The first group of fields is
// the member's own statement, and is zero if it is unreachable.
type MemberHealth struct {
	// Lag is how many blocks the member is behind ClusterStatus.Sequence.
	Lag uint64 `json:"lag"`
	// CertificateTimeLeft is by the member's own clock. Below zero it cannot answer.
	CertificateTimeLeft time.Duration `json:"certificate_time_left_ns"`
	// ClockSkew is relative to the median of the members, and accurate to the network's delay.
	ClockSkew          time.Duration `json:"clock_skew_ns"`
	IsIssuerReachable  bool          `json:"is_issuer_reachable"`
	IsFetchingSnapshot bool          `json:"is_fetching_snapshot"`
	IsLeaving          bool          `json:"is_leaving"`
	IsDiskFull         bool          `json:"is_disk_full"`
	// IsStalled reports that the member has executed no block for 5 s, as with a hung disk or without a quorum.
	IsStalled bool `json:"is_stalled"`
	// ConnectedPeers lists the companies whose replicas have a bound channel to this one, except removed ones.
	ConnectedPeers []string `json:"connected_peers,omitempty"`

	// These are what f+1 members state about this one, or all that answered if they are fewer (M7).
	HasDeferredRevocation bool `json:"has_deferred_revocation"`
	IsKeyOverdue          bool `json:"is_key_overdue"`
	// LinkDelay is what queues in the member's network or for its processor add to a round trip. DiskLatency is its time
	// for a sync or an execution. Each is at most an hour, and the highest that f+1 voters state.
	LinkDelay   time.Duration `json:"link_delay_ns"`
	DiskLatency time.Duration `json:"disk_latency_ns"`
	// Equivocation was verified by this client.
	Equivocation *Equivocation `json:"equivocation,omitempty"`
}

// Equivocation proves that a certified signing key of a member signed two conflicting proposals.
type Equivocation struct {
	Epoch uint64 `json:"epoch"`
	View  uint64 `json:"view"`
	// PublicKey is in hexadecimal.
	PublicKey string `json:"public_key"`
	// Proof is an encoded heptad.v1.EquivocationProof: the signed messages and the key's certificates.
	Proof []byte `json:"proof"`
}

func (s *ClusterStatus) addHealth(clusterID wire.Digest, members *membership.MemberList, answers []connpool.MemberStatus) {
	var offsets []time.Duration
	var voterReports []*wire.StatusReport
	for index, answer := range answers {
		report, health := answer.Report, &s.Members[index].MemberHealth
		if report == nil {
			continue
		}
		wallTime := time.Unix(0, report.WallTimeNs)
		health.Lag = max(s.Sequence, report.ExecutedSequence) - report.ExecutedSequence
		health.CertificateTimeLeft, health.ClockSkew = time.Unix(0, report.CertificateNotAfterNs).Sub(wallTime), wallTime.Sub(answer.ArrivalTime)
		health.IsIssuerReachable, health.IsFetchingSnapshot = report.IsIssuerReachable, report.IsFetchingSnapshot
		health.IsLeaving, health.IsDiskFull, health.IsStalled = report.IsLeaving, report.IsDiskFull, report.IsStalled
		for peer, entry := range report.Members[:min(len(report.Members), len(answers))] {
			if peer != index && entry.GetIsConnected() && !members.IsRemoved(peer) {
				health.ConnectedPeers = append(health.ConnectedPeers, s.Members[peer].Company)
			}
		}
		if members.IsVoter(index) {
			offsets, voterReports = append(offsets, health.ClockSkew), append(voterReports, report)
		}
	}
	slices.Sort(offsets)
	for index := range s.Members {
		member := &s.Members[index]
		if member.IsReachable {
			member.ClockSkew -= offsets[len(offsets)/2]
		}
		isConfirmed := func(isStated func(*wire.MemberReport) bool) bool {
			count := 0
			for _, report := range voterReports {
				if index < len(report.Members) && isStated(report.Members[index]) {
					count++
				}
			}
			return count >= min(len(voterReports), members.GetFaultCount()+1)
		}
		member.HasDeferredRevocation, member.IsKeyOverdue = isConfirmed((*wire.MemberReport).GetHasDeferredRevocation), isConfirmed((*wire.MemberReport).GetIsKeyOverdue)
		member.LinkDelay = selectConfirmedDelay(members, voterReports, index, (*wire.MemberReport).GetLinkDelayNs)
		member.DiskLatency = selectConfirmedDelay(members, voterReports, index, (*wire.MemberReport).GetDiskLatencyNs)
	}
	s.addEquivocations(clusterID, members, answers)
}

// selectConfirmedDelay returns the highest delay of member that f+1 reports state or exceed. So neither f liars, nor f
// slow replicas, to which every peer seems slow, make another member appear slow.
func selectConfirmedDelay(
	members *membership.MemberList, reports []*wire.StatusReport, member int, getDelayNs func(*wire.MemberReport) uint64,
) time.Duration {
	delaysNs := make([]uint64, max(len(reports), members.GetFaultCount()+1))
	for index, report := range reports {
		if member < len(report.Members) {
			delaysNs[index] = getDelayNs(report.Members[member])
		}
	}
	return time.Duration(min(members.SelectConfirmedValue(delaysNs), uint64(time.Hour)))
}

// addEquivocations ignores a proof that does not verify, such as one under a root that was replaced. The thief of
// a retired key can sign one too, so f+1 voters must report one: a correct voter stores it only while the key is in force.
func (s *ClusterStatus) addEquivocations(clusterID wire.Digest, members *membership.MemberList, answers []connpool.MemberStatus) {
	type verdict struct {
		consensus.Equivocation
		err error
	}
	verdicts, reporters := map[string]verdict{}, make([]map[int]bool, len(s.Members))
	latest := make([]*Equivocation, len(s.Members))
	for reporter, answer := range answers {
		proofs := answer.Report.GetEquivocationProofs()
		for _, proof := range proofs[:min(len(proofs), len(answers))] {
			encoded := wire.Encode(proof)
			shown, isChecked := verdicts[string(encoded)]
			if !isChecked {
				shown.Equivocation, shown.err = consensus.VerifyEquivocationProof(clusterID, members, proof)
				verdicts[string(encoded)] = shown
			}
			if shown.err != nil || shown.Member >= len(s.Members) || !members.IsVoter(reporter) {
				continue
			}
			if reporters[shown.Member] == nil {
				reporters[shown.Member] = map[int]bool{}
			}
			reporters[shown.Member][reporter] = true
			if known := latest[shown.Member]; known == nil || known.View < shown.View {
				latest[shown.Member] = &Equivocation{Epoch: shown.Epoch, View: shown.View, PublicKey: hex.EncodeToString(shown.PublicKey), Proof: encoded}
			}
		}
	}
	for member, proof := range latest {
		if proof != nil && len(reporters[member]) > members.GetFaultCount() {
			s.Members[member].Equivocation = proof
		}
	}
}

// CheckHealthy returns why the member does not currently contribute to a quorum, or nil.
func (m *MemberStatus) CheckHealthy() error {
	switch {
	case !m.IsReachable:
		return errors.New("unreachable")
	case m.IsLeaving:
		return errors.New("stopping")
	case m.IsSuspended || !m.IsServing:
		return errors.New("not serving")
	case m.IsDiskFull:
		return errors.New("disk is full")
	case m.IsStalled:
		return errors.New("executes no blocks")
	case m.Lag > wire.MaxHealthyLag:
		return fmt.Errorf("lags by %d blocks", m.Lag)
	}
	return nil
}

// CheckSafeToStop returns nil if a quorum plus spareCount other voters are healthy, and each is
// connected to a quorum without company. It rests on the members' own statements, and reserves
// nothing: companies that check at the same time can both get nil.
func (s *ClusterStatus) CheckSafeToStop(company string, spareCount int) error {
	if !slices.ContainsFunc(s.Members, func(member MemberStatus) bool { return member.Company == company }) || spareCount < 0 {
		return fmt.Errorf("%w: expected a member and a spare count of at least 0, got %q and %d", ErrInvalid, company, spareCount)
	}
	var reasons []string
	healthy := map[string]bool{}
	for _, member := range s.Members {
		if member.Company == company || member.Standing != StandingVoter {
			continue
		}
		if err := member.CheckHealthy(); err != nil {
			reasons = append(reasons, fmt.Sprintf("; %s: %v", member.Company, err))
		} else {
			healthy[member.Company] = true
		}
	}
	remainingCount := 0
	for _, member := range s.Members {
		peers := slices.DeleteFunc(slices.Clone(member.ConnectedPeers), func(peer string) bool { return !healthy[peer] })
		switch {
		case !healthy[member.Company]:
		case len(peers)+1 >= s.QuorumSize:
			remainingCount++
		case len(healthy) >= s.QuorumSize:
			reasons = append(reasons, fmt.Sprintf("; %s: connected to %d healthy peers", member.Company, len(peers)))
		default:
			remainingCount++ // The other reasons explain it.
		}
	}
	if remainingCount-s.QuorumSize < spareCount {
		return fmt.Errorf("%w: %d healthy voters remain without %s, expected a quorum of %d and %d spare%s",
			ErrUnsafeToStop, remainingCount, company, s.QuorumSize, spareCount, strings.Join(reasons, ""))
	}
	return nil
}

package client

import (
	"context"
	"encoding/hex"
	"strings"
	"time"
	"unicode"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	statusTimeout = time.Second
	maxAlarmCount = 64
	maxAlarmBytes = 512
)

// ClusterStatus summarizes what the replicas say about themselves. It is not verified.
type ClusterStatus struct {
	// Epoch, View and Sequence are the highest values that f+1 members reach. If fewer members
	// answered, they are the lowest values reported.
	Epoch    uint64 `json:"epoch"`
	View     uint64 `json:"view"`
	Sequence uint64 `json:"sequence"`
	// LogTimeOffset is the time of the block at Sequence minus this machine's clock. Values expire by log time.
	LogTimeOffset time.Duration `json:"log_time_offset_ns"`
	// Primary is empty if no member answered.
	Primary string `json:"primary"`
	// HasQuorum reports that at least QuorumSize members are serving.
	HasQuorum         bool   `json:"has_quorum"`
	QuorumSize        int    `json:"quorum_size"`
	VoterCount        int    `json:"voter_count"`
	MemberListVersion uint64 `json:"member_list_version"`
	// Members includes candidates and removed companies, so a company keeps its index.
	Members []MemberStatus `json:"members"`
}

// MemberStatus is one replica's own report. Its keys are known even if it is unreachable.
type MemberStatus struct {
	Company string `json:"company"`
	// Standing is "voter", "candidate" or "removed".
	Standing string `json:"standing"`
	// Build is the version that `heptad version` prints on the replica's host.
	Build string `json:"build"`
	// MaxProtocolVersion is the highest protocol version that the replica supports.
	MaxProtocolVersion uint32 `json:"max_protocol_version"`
	Address            string `json:"address"`
	IsReachable        bool   `json:"is_reachable"`
	Error              string `json:"error,omitempty"`
	IsServing          bool   `json:"is_serving"`
	IsRecovering       bool   `json:"is_recovering"`
	IsSuspended        bool   `json:"is_suspended"`
	Epoch              uint64 `json:"epoch"`
	View               uint64 `json:"view"`
	ExecutedSequence   uint64 `json:"executed_sequence"`
	// AwaitsKey reports that the member's last key was revoked. It votes with an interim key until it installs new ones.
	AwaitsKey bool `json:"awaits_key"`
	// ActiveKey is in hexadecimal.
	ActiveKey     string        `json:"active_key"`
	KeyGeneration uint64        `json:"key_generation"`
	Alarms        []string      `json:"alarms,omitempty"`
	RoundTrip     time.Duration `json:"round_trip_ns"`
	// HandshakeCount counts the replica's TLS handshakes with clients and peers since StartTime.
	HandshakeCount uint64    `json:"handshake_count"`
	StartTime      time.Time `json:"start_time,omitzero"`
	// Counters holds the replica's event counts since StartTime, such as "notice.view_entered".
	Counters map[string]uint64 `json:"counters,omitempty"`
	MemberHealth
}

// GetStatus asks each replica separately, so it works without a quorum. It returns when all have
// answered or failed, after one second, or when ctx ends. It first replaces a refused certificate, as a read does.
// That second starts when a third of them have answered, or after four seconds.
func (s *Session) GetStatus(ctx context.Context) (ClusterStatus, error) {
	answers, err := s.fetchStatuses(ctx, statusTimeout)
	if err != nil {
		return ClusterStatus{}, err
	}
	members := s.client.trust.getMembers()
	status := ClusterStatus{QuorumSize: members.GetQuorumSize(), VoterCount: members.GetVoterCount(), MemberListVersion: members.Version}
	var reports []*wire.StatusReport
	var answerTime time.Time
	servingCount := 0
	for index, answer := range answers {
		status.Members = append(status.Members, convertMemberStatus(members.Members[index].Name, answer))
		if answer.Report != nil && members.IsVoter(index) {
			reports, answerTime = append(reports, answer.Report), answer.ArrivalTime
		}
		if answer.Report.GetIsServing() && members.IsVoter(index) {
			servingCount++
		}
	}
	if len(reports) == 0 {
		return status, nil
	}
	selectValue := func(getValue func(*wire.StatusReport) uint64) uint64 {
		values := make([]uint64, len(reports))
		for index, report := range reports {
			values[index] = getValue(report)
		}
		return members.SelectConfirmedValue(values)
	}
	status.Epoch = selectValue((*wire.StatusReport).GetEpoch)
	status.View = selectValue((*wire.StatusReport).GetView)
	status.Sequence = selectValue((*wire.StatusReport).GetExecutedSequence)
	logTimeNs := selectValue(func(report *wire.StatusReport) uint64 { return uint64(report.LogTimeNs) })
	status.LogTimeOffset = time.Unix(0, int64(logTimeNs)).Sub(answerTime)
	status.Primary = members.Members[members.GetPrimary(status.View)].Name
	status.HasQuorum = servingCount >= status.QuorumSize
	for index := range status.Members {
		keys, member := selectMemberKeys(reports, status.Epoch, index), &status.Members[index]
		member.ActiveKey, member.KeyGeneration, member.IsSuspended = hex.EncodeToString(keys.GetActiveKey()), keys.GetGeneration(), keys.GetIsSuspended()
		member.AwaitsKey = keys.GetAwaitedKey() != nil
	}
	status.addHealth(s.client.trust.clusterID, members, answers)
	return status, nil
}

// fetchStatuses returns the replicas' refusals if the session gets no certificate that they accept.
func (s *Session) fetchStatuses(ctx context.Context, timeout time.Duration) (answers []connpool.MemberStatus, err error) {
	admissionErr := s.renewer.runAdmitted(ctx, func() error {
		answers, err = s.replicas.GetStatus(ctx, timeout)
		refusalCount := 0
		for _, answer := range answers {
			if hostapi.GetRefusalReason(answer.Err) == wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED {
				refusalCount++
			}
		}
		if refusalCount >= s.client.trust.getMembers().GetQuorumSize() {
			return hostapi.ErrNotAdmitted
		}
		return err
	})
	if answers == nil {
		return nil, admissionErr
	}
	return answers, err
}

// selectMemberKeys returns the keys of member that the most reports state for epoch.
func selectMemberKeys(reports []*wire.StatusReport, epoch uint64, member int) (selected *wire.MemberKeys) {
	reportCounts, highestCount := map[string]int{}, 0
	for _, report := range reports {
		if report.Epoch != epoch || member >= len(report.Members) {
			continue
		}
		keys := report.Members[member].GetKeys()
		encoded := string(wire.Encode(keys))
		if reportCounts[encoded]++; reportCounts[encoded] > highestCount {
			selected, highestCount = keys, reportCounts[encoded]
		}
	}
	return selected
}

func convertMemberStatus(company string, answer connpool.MemberStatus) MemberStatus {
	status := MemberStatus{Company: company, Address: answer.Address, MaxProtocolVersion: answer.Report.GetMaxProtocolVersion()}
	status.Standing = formatStanding(answer.Member)
	report := answer.Report
	if report == nil {
		status.Error = answer.Err.Error()
		return status
	}
	status.Build = sanitizeText(report.BuildVersion)
	status.IsReachable, status.IsServing, status.IsRecovering = true, report.IsServing, report.IsRecovering
	status.Epoch, status.View, status.ExecutedSequence = report.Epoch, report.View, report.ExecutedSequence
	status.RoundTrip, status.HandshakeCount, status.StartTime = answer.RoundTrip, report.TlsHandshakeCount, time.Unix(0, report.StartTimeNs)
	for _, alarm := range report.Alarms[:min(len(report.Alarms), maxAlarmCount)] {
		status.Alarms = append(status.Alarms, sanitizeText(alarm))
	}
	status.Counters = map[string]uint64{}
	for _, counter := range report.Counters {
		status.Counters[sanitizeText(counter.Name)] = counter.Value
	}
	return status
}

func formatStanding(member *wire.Member) string {
	return strings.ToLower(strings.TrimPrefix(member.Standing.String(), "STANDING_"))
}

// sanitizeText makes a replica's text safe to print on a terminal.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return unicode.ReplacementChar
	}, text[:min(len(text), maxAlarmBytes)])
}

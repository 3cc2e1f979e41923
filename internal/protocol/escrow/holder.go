package escrow

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A poll without a change is one lookup. activePollInterval applies while any secret exists, because a request can be
	// filed and approved between two polls. It leaves most of a second for the release itself.
	emptyPollInterval  = 3 * time.Second
	activePollInterval = 200 * time.Millisecond

	// retryInterval follows each write, and failureRetryInterval a release that the holder's own checks have refused.
	retryInterval        = 500 * time.Millisecond
	failureRetryInterval = 30 * time.Second
	// maxWriteCount bounds the writes of one step.
	maxWriteCount = 32
	// expiredRetention is how long a request stays in the catalog, in case the clock is corrected backward.
	expiredRetention = 24 * time.Hour
)

// errNotDue reports that the delay has not ended by the holder's clock.
var errNotDue = errors.New("the delay has not ended")

// Holder is an issuer's part in escrow: it reports whether its shares are valid, asks for the decision when a delay
// ends, and releases its shares. Its driver alternates between reading one page into Catalog and sending the result of
// ListWrites.
type Holder struct {
	Catalog
	Company   string
	ClusterID wire.Digest
	Keys      envelope.PrivateWrappingKeys

	// checkedVersions has the headers for which the log has shown this process's own report. It does not report again,
	// so two issuers of one company with different keys do not alternate for ever.
	checkedVersions map[wire.Digest]bool
	// retryTimes is keyed by the digest of a header or a request, and the status of the latter.
	retryTimes map[attempt]time.Time
}

type attempt struct {
	digest wire.Digest
	status wire.EscrowStatus
}

// Summary counts what needs attention.
type Summary struct {
	// AwaitingVoteCount is the number of pending requests on which the company may vote, and has not.
	AwaitingVoteCount int
	PendingCount      int
	// WeakenedCount is the number of secrets with a share that a removed company has, or that its holder has lost.
	WeakenedCount int
	// PollInterval is the time until the next page should be read.
	PollInterval time.Duration
}

// Summarize describes the catalog at now.
func (h *Holder) Summarize(members *membership.MemberList, now time.Time) Summary {
	summary := Summary{PollInterval: emptyPollInterval}
	for _, secret := range h.secrets {
		summary.PollInterval = activePollInterval
		hasLostShare := slices.Contains(secret.Record.Reports, wire.EscrowReport_ESCROW_REPORT_INVALID)
		if hasLostShare || len(secret.Header.ListRemovedHolders(members)) > 0 {
			summary.WeakenedCount++
		}
	}
	for _, request := range h.requests {
		if !request.IsPending() || request.Body.ExpiresAtNs <= now.UnixNano() {
			continue
		}
		summary.PendingCount++
		approvers, _ := ResolveApprovers(request.Header.Policy, members)
		if slices.Contains(approvers, h.Company) && FindVote(request.Record.Votes, h.Company) < 0 {
			summary.AwaitingVoteCount++
		}
	}
	return summary
}

// ListRemovedHolders returns the holders that are no longer voters. Their shares are exposed for good.
func (h Header) ListRemovedHolders(members *membership.MemberList) (companies []string) {
	for _, holder := range h.Holders {
		if !members.IsVoter(members.FindMember(holder.Company)) {
			companies = append(companies, holder.Company)
		}
	}
	return companies
}

// ListWrites returns the operations that are due at now, and why it withholds the share of any decided release. It
// repeats an operation until the catalog shows its effect.
func (h *Holder) ListWrites(members *membership.MemberList, now time.Time) (writes []*wire.EscrowOperation, err error) {
	if h.retryTimes == nil {
		h.checkedVersions, h.retryTimes = map[wire.Digest]bool{}, map[attempt]time.Time{}
	}
	h.RemoveExpired(now.Add(-expiredRetention).UnixNano())
	maps.DeleteFunc(h.retryTimes, func(_ attempt, retryTime time.Time) bool { return !now.Before(retryTime) })
	addWrite := func(key attempt, build func() (*wire.EscrowOperation, error)) {
		if _, isWaiting := h.retryTimes[key]; isWaiting || len(writes) == maxWriteCount {
			return
		}
		write, buildErr := build()
		if write != nil {
			writes, h.retryTimes[key] = append(writes, write), now.Add(retryInterval)
		} else if buildErr != nil && !errors.Is(buildErr, errNotDue) {
			err, h.retryTimes[key] = errors.Join(err, buildErr), now.Add(failureRetryInterval)
		}
	}
	for _, request := range h.ListRequests() {
		addWrite(attempt{request.Body.Digest, request.Record.Status}, func() (*wire.EscrowOperation, error) {
			return h.buildRequestWrite(request, members, now)
		})
	}
	checkedVersions := map[wire.Digest]bool{}
	for _, secret := range h.ListSecrets() {
		digest := secret.Header.Digest
		if checkedVersions[digest] = h.checkedVersions[digest]; !checkedVersions[digest] {
			addWrite(attempt{digest: digest}, func() (*wire.EscrowOperation, error) {
				report := h.buildReport(secret)
				checkedVersions[digest] = report == nil
				return report, nil
			})
		}
	}
	h.checkedVersions = checkedVersions
	return writes, err
}

// buildReport returns nil if the company has no share of secret, or the log has the same report.
func (h *Holder) buildReport(secret Secret) *wire.EscrowOperation {
	holder := secret.Header.FindHolder(h.Company)
	if holder < 0 {
		return nil
	}
	_, isValid := h.openStoredShare(secret.Header, secret.Record.Wraps, holder)
	if secret.Record.Reports[holder] == ConvertToReport(isValid) {
		return nil
	}
	report := &wire.EscrowOperation_Report{Name: secret.Header.Name, HeaderDigest: secret.Header.Digest[:]}
	report.IsValid = isValid
	return &wire.EscrowOperation{Kind: &wire.EscrowOperation_Report_{Report: report}}
}

// ConvertToReport returns the stored form of a holder's report.
func ConvertToReport(isValid bool) wire.EscrowReport {
	if isValid {
		return wire.EscrowReport_ESCROW_REPORT_VALID
	}
	return wire.EscrowReport_ESCROW_REPORT_INVALID
}

func (h *Holder) openStoredShare(header Header, wraps [][]byte, holder int) (share, bool) {
	if holder >= len(wraps) {
		return share{}, false
	}
	return header.openShare(h.Keys, holder, buildWrapInfo(storedWrapDomain, header.Digest, holder), wraps[holder])
}

// buildRequestWrite returns nil if request needs nothing of this company at now.
func (h *Holder) buildRequestWrite(request Request, members *membership.MemberList, now time.Time,
) (*wire.EscrowOperation, error) {
	id, holder := request.Body.GetID(), request.Header.FindHolder(h.Company)
	switch {
	case request.Body.ExpiresAtNs <= now.UnixNano():
	case request.IsPending():
		dueNs, isApproved := FindDueTime(request.Header.Policy, members, request.Record.Votes)
		if isApproved && dueNs <= now.UnixNano() {
			return &wire.EscrowOperation{RequestId: id[:], Kind: &wire.EscrowOperation_Decide{Decide: true}}, nil
		}
	case request.IsDecided() && request.IsRelease() && holder >= 0 && !request.HasShare(holder):
		wrap, err := h.releaseShare(request, holder, members, now)
		if err != nil {
			return nil, fmt.Errorf("request=%s name=%s: %w", id, request.Header.Name, err)
		}
		return &wire.EscrowOperation{RequestId: id[:], Kind: &wire.EscrowOperation_Share{Share: wrap}}, nil
	}
	return nil, nil //nolint:nilnil // No write is due.
}

// releaseShare returns the company's share, wrapped to the request's key (E4). It relies on the log only for the
// decision and the revocations: the stored wrap opens only under the writer's policy, and the signatures are verified
// against that. So companies that could forge the log's answers still need the approvals.
func (h *Holder) releaseShare(request Request, holder int, members *membership.MemberList, now time.Time,
) ([]byte, error) {
	body, policy := request.Body, request.Header.Policy
	if !bytes.Equal(body.ClusterId, h.ClusterID[:]) {
		return nil, errors.New("the request is for another cluster")
	}
	requester, err := body.VerifyRequest(members, request.Record.Signature, request.Record.CreatedAtNs)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(ResolveRequesters(policy, members), members.Members[requester.Member].Name) {
		return nil, fmt.Errorf("the policy does not allow requests of %s", requester.ID)
	}
	approvals := slices.DeleteFunc(slices.Clone(request.Record.Votes), func(vote *wire.EscrowVote) bool {
		operator, err := body.VerifyApproval(members, vote)
		return err != nil || members.Members[operator.Member].Name != vote.Company
	})
	switch dueNs, isApproved := FindDueTime(policy, members, approvals); {
	case !isApproved:
		return nil, fmt.Errorf("the %d valid approvals do not satisfy the policy", len(approvals))
	case dueNs > now.UnixNano():
		return nil, errNotDue
	}
	opened, isValid := h.openStoredShare(request.Header, request.Record.Wraps, holder)
	if !isValid {
		return nil, errors.New("no wrapping key of this issuer opens a valid share")
	}
	return envelope.WrapShare(opened, buildWrapInfo(releasedWrapDomain, body.Digest, holder), body.PublicKey)
}

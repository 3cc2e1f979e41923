package escrowtable

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxRemovedRequestCount bounds the expired requests that a new one removes. It is part of the replicated rules.
const maxRemovedRequestCount = 2

var errMissingReplacement = errors.New("the version of a pending escrow replacement is missing")

func (e *Execution) createRequest(submission *wire.EscrowOperation_Submission) wire.Code {
	body, err := escrow.DecodeBody(submission.GetBody())
	if err != nil || !bytes.Equal(body.ClusterId, e.ClusterID[:]) || body.Requester != e.Signer.ID {
		return wire.Code_CODE_INVALID
	}
	secret, exists := loadSecret(e.Store, body.Name)
	if !exists {
		return wire.Code_CODE_NOT_FOUND
	}
	if code := e.checkRequest(body, secret.Header, submission.Replacement); code != wire.Code_CODE_OK {
		return code
	}
	requester, err := body.VerifyRequest(e.Chains, submission.Signature, e.TimeNs)
	if err != nil || e.IsRevoked(requester) {
		return wire.Code_CODE_INVALID
	}
	if !e.reserveRequest(body) {
		return wire.Code_CODE_LIMIT_EXCEEDED
	}
	record := &wire.EscrowRequest{
		Body: submission.Body, Signature: copySignature(submission.Signature), Header: secret.Record.Header,
		ReplacementHeader: submission.Replacement.GetHeader(), CreatedAtNs: e.TimeNs,
	}
	request, err := escrow.DecodeRequest(record)
	if err != nil {
		return wire.Code_CODE_INVALID
	}
	if request.IsRelease() {
		record.Wraps = secret.Record.Wraps
	}
	newPolicy := ""
	if version := submission.Replacement; version != nil {
		known := &wire.EscrowVersion{Header: version.Header, Wraps: version.Wraps, Ciphertext: version.Ciphertext}
		e.Store.SetValue(buildRequestKey(kindCiphertext, body.GetID()), wire.Encode(known))
		newPolicy = " " + describePolicy(request.Replacement.Policy)
	}
	stored := &wire.EscrowRequestRecord{Request: record, Requester: e.Members.EncodeIdentity(requester)}
	e.saveRequest(storedRequest{Request: request, stored: stored})
	// The reason is last and unquoted: quoting depends on the Unicode version, and the entry is part of the state.
	e.addAuditEntry("request", secret.Header, "id=%s action=%s expires=%s%s reason=%s", body.GetID(), body.FormatAction(),
		time.Unix(0, body.ExpiresAtNs).UTC().Format(time.RFC3339), newPolicy, body.Reason)
	return wire.Code_CODE_OK
}

// checkRequest compares a new request with the secret's current header.
func (e *Execution) checkRequest(body escrow.Body, header escrow.Header, replacement *wire.EscrowVersion) wire.Code {
	hasValidExpiry := body.ExpiresAtNs > e.TimeNs+header.Policy.DelayNs &&
		body.ExpiresAtNs <= e.TimeNs+int64(escrow.MaxLifetime)+2*e.MaxClockSkewNs
	hasInvalidKey := len(body.PublicKey) > 0 && envelope.CheckPublicKey(body.PublicKey) != nil
	isReplay := e.Store.GetValue(buildRequestKey(kindRecord, body.GetID())) != nil
	switch {
	case !slices.Contains(escrow.ResolveRequesters(header.Policy, e.Members), e.getCompany()):
		return wire.Code_CODE_DENIED
	case !hasValidExpiry || hasInvalidKey || (replacement != nil) != (len(body.ReplacementDigest) > 0):
		return wire.Code_CODE_INVALID
	case isReplay || !bytes.Equal(body.HeaderDigest, header.Digest[:]):
		return wire.Code_CODE_CONFLICT
	case replacement == nil:
		return wire.Code_CODE_OK
	}
	next, code := e.checkVersion(replacement)
	if code == wire.Code_CODE_OK && next.Version != header.Version+1 {
		return wire.Code_CODE_INVALID
	}
	return code
}

// reserveRequest removes the company's oldest expired requests, and reports whether it may have another one. An expired
// request cannot be filed again, so its record is no longer needed to detect a replay.
func (e *Execution) reserveRequest(body escrow.Body) bool {
	company, id := e.getCompany(), body.GetID()
	firstUnexpired, removedCount, retainedCount := buildExpiryKey(company, e.TimeNs+1, nil), 0, 0
	e.Store.Scan(buildExpiryKey(company, 0, nil), buildExpiryKey(company, math.MaxInt64, nil), func(key, _ []byte) bool {
		if removedCount < maxRemovedRequestCount && bytes.Compare(key, firstUnexpired) < 0 {
			removedCount++
			deleteRequest(e.Store, getExpiringID(key))
			e.Store.DeleteKey(key)
		} else {
			retainedCount++
		}
		return true
	})
	e.Store.SetValue(buildExpiryKey(company, body.ExpiresAtNs, id[:]), nil)
	return retainedCount < escrow.MaxRequestCount
}

// copySignature drops unknown fields, whose size nothing bounds.
func copySignature(signed *wire.SignedApproval) *wire.SignedApproval {
	return &wire.SignedApproval{Chain: membership.CopyChain(signed.Chain), Signature: signed.Signature}
}

// changeRequest executes the operations that name a request. An expired one gets CODE_CONFLICT.
func (e *Execution) changeRequest(step *wire.EscrowOperation) wire.Code {
	request, exists := loadRequest(e.Store, step.RequestId)
	if !exists {
		return wire.Code_CODE_NOT_FOUND
	}
	if request.Body.ExpiresAtNs <= e.TimeNs {
		return wire.Code_CODE_CONFLICT
	}
	code := wire.Code_CODE_OK
	switch kind := step.Kind.(type) {
	case *wire.EscrowOperation_Share:
		code = e.addShare(request, kind.Share)
	case *wire.EscrowOperation_Decide:
		e.decideRequest(request)
	case *wire.EscrowOperation_Cancel:
		code = e.cancelRequest(request)
	default:
		code = e.addVote(request, step.GetApprove())
	}
	if code == wire.Code_CODE_OK && len(e.AuditEntries) > 0 {
		e.saveRequest(request)
	}
	return code
}

func (e *Execution) cancelRequest(request storedRequest) wire.Code {
	if request.stored.Requester.GetCompany() != e.getCompany() {
		return wire.Code_CODE_DENIED
	}
	if !request.IsPending() {
		return wire.Code_CODE_CONFLICT
	}
	request.Record.Status = wire.EscrowStatus_ESCROW_STATUS_CANCELED
	e.addAuditEntry("cancel", request.Header, "id=%s", request.Body.GetID())
	return wire.Code_CODE_OK
}

// addVote saves a refusal if approval is nil. A refusal replaces the company's approval, and nothing replaces a
// refusal. A decided release still accepts approvals, because the issuers no longer count that of a removed company, or
// one under a replaced root.
func (e *Execution) addVote(request storedRequest, approval *wire.EscrowOperation_Approval) wire.Code {
	company := e.getCompany()
	if approvers, _ := escrow.ResolveApprovers(request.Header.Policy, e.Members); !slices.Contains(approvers, company) {
		return wire.Code_CODE_DENIED
	}
	if !request.IsLive() || (request.IsDecided() && approval == nil) {
		return wire.Code_CODE_CONFLICT
	}
	action, operator := "refuse", e.Signer
	vote := &wire.EscrowVote{Company: company, Operator: e.Signer.ID, LoggedAtNs: e.TimeNs}
	if approval != nil {
		action, vote.Approval, vote.SignedAtNs = "approve", approval.Signature, approval.SignedAtNs
		var err error
		operator, err = request.Body.VerifyApproval(e.Chains, vote)
		if err != nil || e.IsRevoked(operator) || vote.SignedAtNs > e.TimeNs+2*e.MaxClockSkewNs {
			return wire.Code_CODE_INVALID
		}
		vote.Approval = copySignature(vote.Approval)
	}
	e.removeRevokedVotes(request)
	if index := escrow.FindVote(request.Record.Votes, company); index >= 0 {
		switch hasApproved := request.Record.Votes[index].Approval != nil; {
		case hasApproved && request.IsDecided() && !e.isApprovalValid(request, index): // The company has a new root.
		case hasApproved == (approval != nil): // The first vote keeps its time.
			e.decideRequest(request)
			return wire.Code_CODE_OK
		case !hasApproved:
			return wire.Code_CODE_CONFLICT
		}
		request.removeVote(index)
	}
	request.Record.Votes = append(request.Record.Votes, vote)
	request.stored.Voters = append(request.stored.Voters, e.Members.EncodeIdentity(operator))
	e.addAuditEntry(action, request.Header, "id=%s", request.Body.GetID())
	e.decideRequest(request)
	return wire.Code_CODE_OK
}

// isApprovalValid reports whether the issuers count the approval at index. Like them, it ignores revocations, so no
// company can replace its approval by itself, and thereby restart the delay of a decided release.
func (e *Execution) isApprovalValid(request storedRequest, index int) bool {
	e.extraWork += baseWork
	_, err := request.Body.VerifyApproval(e.Chains, request.Record.Votes[index])
	return err == nil
}

func (r storedRequest) removeVote(index int) {
	r.Record.Votes = slices.Delete(r.Record.Votes, index, index+1)
	r.stored.Voters = slices.Delete(r.stored.Voters, index, index+1)
}

// isRecordRevoked also holds after the removal of the signer's company, and after a new root.
func (e *Execution) isRecordRevoked(signer *wire.SignerRecord) bool {
	identity := e.Members.DecodeIdentity(signer, nil)
	return identity == nil || e.IsRevoked(identity)
}

// removeRevokedVotes lets a company undo the vote of a stolen key, by revoking that key before the decision.
func (e *Execution) removeRevokedVotes(request storedRequest) {
	for index := len(request.stored.Voters) - 1; index >= 0 && request.IsPending(); index-- {
		if voter := request.stored.Voters[index]; e.isRecordRevoked(voter) {
			e.addAuditEntry("discard_vote", request.Header, "id=%s operator=%s", request.Body.GetID(), voter.Id)
			request.removeVote(index)
		}
	}
}

// decideRequest closes a pending request if its votes allow that. The decision is final, and precedes every share in
// the log, so no refusal can race with a share that is already on its way.
func (e *Execution) decideRequest(request storedRequest) {
	if !request.IsPending() {
		return
	}
	e.removeRevokedVotes(request)
	id, policy, votes := request.Body.GetID(), request.Header.Policy, request.Record.Votes
	approvers, requiredCount := escrow.ResolveApprovers(policy, e.Members)
	var approving []string
	possibleCount := len(approvers)
	for _, company := range approvers {
		if index := escrow.FindVote(votes, company); index >= 0 && votes[index].Approval != nil {
			approving = append(approving, company)
		} else if index >= 0 {
			possibleCount--
		}
	}
	switch dueNs, isApproved := escrow.FindDueTime(policy, e.Members, votes); {
	case e.isRecordRevoked(request.stored.Requester):
		request.Record.Status = wire.EscrowStatus_ESCROW_STATUS_VOID
		e.addAuditEntry("close", request.Header, "id=%s cause=requester_revoked", id)
	case possibleCount < requiredCount:
		request.Record.Status = wire.EscrowStatus_ESCROW_STATUS_REFUSED
		e.addAuditEntry("close", request.Header, "id=%s cause=refused", id)
	case isApproved && dueNs <= e.TimeNs:
		request.Record.Status = wire.EscrowStatus_ESCROW_STATUS_DECIDED
		e.addAuditEntry(request.Body.FormatAction(), request.Header, "id=%s requester=%s approvers=%s",
			id, request.Body.Requester, strings.Join(approving, ","))
		e.applyDecision(request)
	}
}

// applyDecision requires that the request's version is current.
func (e *Execution) applyDecision(request storedRequest) {
	secret, exists := loadSecret(e.Store, request.Body.Name)
	replacement := &wire.EscrowVersion{}
	switch {
	case !exists:
	case request.IsRelease():
		if company := request.stored.Requester.Company; !slices.Contains(secret.Record.ReleasedTo, company) {
			secret.Record.ReleasedTo = append(secret.Record.ReleasedTo, company)
			e.saveSecret(request.Body.Name, secret.Record)
		}
	case request.Body.Action == wire.EscrowAction_ESCROW_ACTION_DESTROY:
		e.destroySecret(secret)
	case loadRecord(e.Store, buildRequestKey(kindCiphertext, request.Body.GetID()), replacement):
		e.installVersion(request.Body.Name, replacement, request.Body.Requester, secret.Record.ChangeNumber)
	default:
		e.Store.ReportCorruption(errMissingReplacement)
	}
}

// addShare keeps the first share of each holder. Only the requester can check it.
func (e *Execution) addShare(request storedRequest, wrap []byte) wire.Code {
	holder := request.Header.FindHolder(e.getCompany())
	switch {
	case holder < 0:
		return wire.Code_CODE_DENIED
	case len(wrap) != envelope.WrapSize:
		return wire.Code_CODE_INVALID
	case !request.IsDecided() || !request.IsRelease():
		return wire.Code_CODE_CONFLICT
	case !request.HasShare(holder):
		request.Record.Shares = append(request.Record.Shares, &wire.EscrowShare{Holder: uint32(holder), Wrap: wrap})
		e.addAuditEntry("share", request.Header, "id=%s", request.Body.GetID())
	}
	return wire.Code_CODE_OK
}

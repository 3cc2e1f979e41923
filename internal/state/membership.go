package state

import (
	"bytes"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Each company has a token bucket for commands that end an epoch (M8). It refills at least
// epochChangesPerInterval times faster than scheduled rotation drains it.
const (
	epochChangeBurst        = 64
	epochChangesPerInterval = 8
	maxTokenInterval        = time.Second
)

// loadMembership returns a shared record.
func (r *recordReader) loadMembership() *wire.MembershipRecord {
	record := loadCachedRecord[wire.MembershipRecord](r, buildMembershipKey())
	if record == nil {
		r.reportMissingRecord(buildMembershipKey())
	}
	return record
}

func (e *executor) saveMembership(record *wire.MembershipRecord) {
	record.ChangeSequence = e.head.Sequence
	e.saveAccessRecord(buildMembershipKey(), record)
}

// loadSigningKey returns a shared record, or nil if the key was never in the log.
func (r *recordReader) loadSigningKey(publicKey []byte) *wire.SigningKeyRecord {
	return loadCachedRecord[wire.SigningKeyRecord](r, buildKey(tableSigningKey, publicKey))
}

func (e *executor) saveSigningKey(member int, publicKey []byte, chain *wire.CertificateChain) {
	e.saveAccessRecord(buildKey(tableSigningKey, publicKey), &wire.SigningKeyRecord{Company: e.getCompanyName(member), Chain: membership.CopyChain(chain)})
}

// buildNextEpoch returns the epoch of the next block, which is a new one if this block changed keys
// or the member list.
func (e *executor) buildNextEpoch(blockDigest wire.Digest) *membership.Epoch {
	if e.members == e.epoch.MemberList && slices.EqualFunc(e.keys, e.epoch.Keys, (*wire.MemberKeys).EqualVT) {
		return e.epoch
	}
	next, err := e.epoch.BuildNext(e.head.Sequence, blockDigest, e.members, e.keys)
	if err != nil {
		e.setError(err)
		return e.epoch
	}
	e.writes.setValue(buildEpochKey(next.Number), next.Encoded)
	e.head.NextEpoch = next.Number
	return next
}

// executeCommand applies a membership command. Each handler modifies a private copy of the
// membership record, and changes nothing else until it cannot fail.
func (e *executor) executeCommand(body *wire.RequestBody) *wire.Result {
	var command wire.MembershipCommand
	shared := e.loadMembership()
	if shared == nil || e.rules.Decode(body.MembershipCommand, &command) != nil || command.Kind == nil {
		return &wire.Result{Code: wire.Code_CODE_INVALID}
	}
	requiredRole := pki.RoleOperator
	if command.GetInstallKeys() != nil {
		requiredRole = pki.RoleReplicaSigning
	}
	if e.signer.Role != requiredRole && !e.isDelegatedBackup(&command) {
		return &wire.Result{Code: wire.Code_CODE_DENIED}
	}
	// An installation of keys is exempt, so that no operator can keep a replica from rotating.
	if requiredRole == pki.RoleOperator && e.rules.Has(rules.BoundedWork) && !e.chargeCommand(&command, shared) {
		return &wire.Result{Code: wire.Code_CODE_RATE_LIMITED}
	}
	record, result := shared.CloneVT(), &wire.Result{Code: wire.Code_CODE_OK}
	switch kind := command.Kind.(type) {
	case *wire.MembershipCommand_InstallKeys:
		result.Code = e.executeInstallKeys(record, kind.InstallKeys, body.SignerChain)
	case *wire.MembershipCommand_RevokeKey:
		result.Code = e.executeRevokeKey(record, kind.RevokeKey)
	case *wire.MembershipCommand_Suspend:
		result.Operations = []*wire.OperationResult{{}}
		result.Code = e.executeSuspend(record, kind.Suspend, result.Operations[0])
	case *wire.MembershipCommand_Approve:
		result.Operations = []*wire.OperationResult{{}}
		result.Code = e.executeApprove(record, kind.Approve, result.Operations[0])
	case *wire.MembershipCommand_Withdraw:
		result.Code = e.executeWithdraw(record, kind.Withdraw)
	case *wire.MembershipCommand_RequestCheckpoint:
		result.Code = e.executeRequestCheckpoint(record)
	case *wire.MembershipCommand_RequestRotation:
		record.Members[e.signer.Member].IsRotationRequested = true
	}
	if result.Code == wire.Code_CODE_OK || result.Code == wire.Code_CODE_DEFERRED || result.Code == wire.Code_CODE_APPROVAL_PENDING {
		e.saveMembership(record)
	}
	return result
}

// chargeCommand reports whether the company's operators have work left, and charges the command's. Every
// command copies and saves the record, which holds the pending proposals of all companies.
func (e *executor) chargeCommand(command *wire.MembershipCommand, record *wire.MembershipRecord) bool {
	meter, isAllowed := e.startMeter(0, nil)
	if isAllowed {
		e.writes.workCount += accessRecordWork + int64(2*record.SizeVT()/recordBytesPerWork)
		if command.GetApprove() != nil { // Its own chain, two wrapping keys, and the roots of the next member list.
			e.writes.workCount += 3 * wrappingKeyWork
		}
		meter.chargeWork()
	}
	// Neither a stolen key nor a primary that holds log time back may keep a company from locking a member out.
	return isAllowed || e.rules.Has(rules.PendingSuspensions) && (command.GetRevokeKey() != nil || command.GetSuspend() != nil) && meter.takeFreeSlot()
}

// takeEpochToken reports whether the signer's company may end the epoch (M8).
func (e *executor) takeEpochToken(record *wire.MembershipRecord) bool {
	interval := min(e.parameters.RotationIntervalNs/epochChangesPerInterval, int64(maxTokenInterval))
	fullAtNs := max(record.RateLimitTimesNs[e.signer.Member], e.head.TimeNs) + interval
	if fullAtNs-e.head.TimeNs > epochChangeBurst*interval {
		return false
	}
	record.RateLimitTimesNs[e.signer.Member] = fullAtNs
	return true
}

// executeInstallKeys serves M5. Admission has verified the active key, and that it is new.
func (e *executor) executeInstallKeys(record *wire.MembershipRecord, install *wire.InstallKeys, activeChain *wire.CertificateChain) wire.Code {
	member, activeKey := e.signer.Member, e.signer.PublicKey
	keys, status := e.keys[member], record.Members[member]
	if keys.IsSuspended {
		return wire.Code_CODE_DENIED
	}
	if install.Generation != keys.Generation || install.MemberListVersion > e.epoch.Version {
		return wire.Code_CODE_CONFLICT
	}
	standby, err := e.getChainVerifier().VerifyChain(install.StandbyChain, e.getTime(), signerRoles...)
	if err != nil || standby.Role != pki.RoleReplicaSigning || standby.Member != member || e.findRevocation(standby) != 0 ||
		bytes.Equal(standby.PublicKey, activeKey) || e.loadSigningKey(standby.PublicKey) != nil ||
		!signature.Verify(standby.PublicKey, operation.BuildStandbyProofBytes(e.epoch.ClusterID, activeKey), install.StandbyProof) {
		return wire.Code_CODE_INVALID
	}
	// The log has no record of an interim key, so a revoked one would pass for new.
	if e.rules.Has(rules.ImmediateKeyRevocation) && standby.Interim != nil {
		return wire.Code_CODE_INVALID
	}
	installed := &wire.MemberKeys{ActiveKey: activeKey, StandbyKey: standby.PublicKey, Generation: keys.Generation + 1}
	if e.rules.Has(rules.EpochClaims) && !e.satisfiesEpochClaims(installed, standby) {
		return wire.Code_CODE_INVALID
	}
	// The company that removed a key has paid for its replacement.
	answersRevocation := len(keys.StandbyKey) == 0
	if !answersRevocation && !e.takeEpochToken(record) {
		return wire.Code_CODE_RATE_LIMITED
	}
	status.MemberListVersion = max(status.MemberListVersion, install.MemberListVersion)
	if e.mustKeepCountingAsFaulty(record, member) {
		return wire.Code_CODE_VOTERS_LAGGING
	}
	if e.members.IsCandidate(member) {
		if code := e.promoteCandidate(record, member); code != wire.Code_CODE_OK {
			return code
		}
	}
	e.saveSigningKey(member, activeKey, activeChain)
	e.saveSigningKey(member, standby.PublicKey, install.StandbyChain)
	e.keys[member] = installed
	status.KeysInstalledAtNs, status.IsRotationRequested, status.HasDeferredRevocation = e.head.TimeNs, false, false
	if e.rules.Has(rules.ExposedPairs) { // No epoch shows a revocation earlier in this block.
		status.IsRotationRequested = membership.PrecedesRevocation(e.signer.EpochClaim, member, keys)
	}
	return wire.Code_CODE_OK
}

// satisfiesEpochClaims reports whether the claims of the signer and of standby hold once their member has the keys
// installed. With another claim, a Byzantine member would invalidate each receipt file and backup that it signs (W3).
func (e *executor) satisfiesEpochClaims(installed *wire.MemberKeys, standby *membership.Identity) bool {
	keys := slices.Clone(e.keys)
	keys[standby.Member] = installed
	return membership.CheckEpochClaim(e.signer, e.epoch.ClusterID, keys) == nil &&
		membership.CheckEpochClaim(standby, e.epoch.ClusterID, keys) == nil
}

// executeRevokeKey serves M6 and M7.
func (e *executor) executeRevokeKey(record *wire.MembershipRecord, revoke *wire.RevokeKey) wire.Code {
	if uint64(revoke.Member) >= uint64(len(e.keys)) {
		return wire.Code_CODE_INVALID
	}
	isImmediate := e.rules.Has(rules.ImmediateKeyRevocation)
	if isImmediate && len(revoke.PublicKey) == 0 {
		return e.revokeInterimKeys(record, int(revoke.Member), revoke.BarrierDigest)
	}
	if len(revoke.PublicKey) != signature.Ed25519KeySize {
		return wire.Code_CODE_INVALID
	}
	keys := e.keys[revoke.Member]
	var remainingKey []byte
	switch {
	case bytes.Equal(revoke.PublicKey, keys.ActiveKey):
		remainingKey = keys.StandbyKey
	case bytes.Equal(revoke.PublicKey, keys.StandbyKey):
		remainingKey = keys.ActiveKey
	case e.loadSigningKey(revoke.PublicKey).GetCompany() == e.getCompanyName(int(revoke.Member)):
		return wire.Code_CODE_OK
	default:
		return wire.Code_CODE_NOT_FOUND
	}
	if len(remainingKey) == 0 {
		if isImmediate {
			return e.revokeLastKey(record, int(revoke.Member))
		}
		record.Members[revoke.Member].HasDeferredRevocation = true
		return wire.Code_CODE_DEFERRED
	}
	if !e.takeEpochToken(record) {
		return wire.Code_CODE_RATE_LIMITED
	}
	e.keys[revoke.Member] = &wire.MemberKeys{ActiveKey: remainingKey, Generation: keys.Generation}
	return wire.Code_CODE_OK
}

// executeSuspend serves M7, with the approval rule of M9.
func (e *executor) executeSuspend(record *wire.MembershipRecord, suspend *wire.Suspend, result *wire.OperationResult) wire.Code {
	if !e.members.IsVoter(int(suspend.Member)) {
		return wire.Code_CODE_INVALID
	}
	status := record.Members[suspend.Member]
	switch {
	case int(suspend.Member) == e.signer.Member:
		status.IsSuspendedByOwner = !suspend.IsLift
	case suspend.DecisionCounter != record.DecisionCounter:
		return wire.Code_CODE_CONFLICT
	case status.IsSuspendedByApproval == !suspend.IsLift:
		// The company takes back its approval of the opposite.
		result.IsUnchanged = !e.rules.Has(rules.PendingSuspensions) || e.executeWithdraw(record, &wire.PendingApproval{Member: suspend.Member, IsLift: !suspend.IsLift}) != wire.Code_CODE_OK
		return wire.Code_CODE_OK
	default:
		approvalCount := len(e.addApproval(record, &wire.PendingApproval{Member: suspend.Member, IsLift: suspend.IsLift}, nil))
		result.Version = uint64(approvalCount)
		if approvalCount <= e.members.GetFaultCount() {
			return wire.Code_CODE_APPROVAL_PENDING
		}
		status.IsSuspendedByApproval = !suspend.IsLift
		recordDecision(record)
	}
	return e.applySuspension(record, int(suspend.Member))
}

// applySuspension brings the member's keys in line with its two suspension flags.
func (e *executor) applySuspension(record *wire.MembershipRecord, member int) wire.Code {
	keys, status := e.keys[member], record.Members[member]
	isSuspended := status.IsSuspendedByOwner || status.IsSuspendedByApproval
	if isSuspended == keys.IsSuspended {
		return wire.Code_CODE_OK
	}
	// A member whose suspension was lifted cannot vote either, until it installs keys.
	if isSuspended && membership.CanVote(keys) && countKeylessVoters(e.members, e.keys) >= e.members.GetVoterFaultCount() {
		return wire.Code_CODE_CONFLICT
	}
	if !e.takeEpochToken(record) {
		return wire.Code_CODE_RATE_LIMITED
	}
	next := &wire.MemberKeys{Generation: keys.Generation, IsSuspended: isSuspended}
	if isSuspended {
		next.Generation++
		status.HasDeferredRevocation = false
	}
	e.keys[member] = next
	return wire.Code_CODE_OK
}

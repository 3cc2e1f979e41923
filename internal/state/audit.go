package state

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// auditChain is a company's chain while a block appends to it. The text of an entry is a replicated
// rule, because the chain's digest is state.
type auditChain struct {
	audit.Batch
	lastIndex uint64
	digest    wire.Digest
	// These spare a chain with few entries all allocations but its own.
	run            wire.AuditRun
	previousDigest wire.Digest
	firstEntries   [8][]byte
}

// loadAuditHead returns the anchor of the last entry of a company's chain.
func (r *recordReader) loadAuditHead(company string) *wire.AuditAnchor {
	if head := (&wire.AuditAnchor{}); r.loadRecord(r.scratch.buildKey(tableAudit, company), head) {
		return head
	}
	return r.loadAuditAnchor(company, 0)
}

// loadAuditAnchor requires a multiple of audit.AnchorInterval that the chain has reached.
func (r *recordReader) loadAuditAnchor(company string, index uint64) *wire.AuditAnchor {
	if index == 0 {
		digest := audit.ComputeInitialDigest(r.loadHead().ClusterId, company)
		return &wire.AuditAnchor{Digest: digest[:]}
	}
	anchor := &wire.AuditAnchor{}
	r.loadRequiredRecord(buildNumberedKey(tableAudit, company, index), anchor)
	return anchor
}

func (e *executor) openAuditChain(company string) *auditChain {
	for _, chain := range e.auditChains {
		if chain.Company == company {
			return chain
		}
	}
	head := e.loadAuditHead(company)
	chain := &auditChain{lastIndex: head.Index}
	copy(chain.digest[:], head.Digest)
	chain.previousDigest = chain.digest
	chain.run.FirstIndex, chain.run.PreviousDigest, chain.run.Entries = head.Index+1, chain.previousDigest[:], slices.Grow(chain.firstEntries[:0], e.expectedChainLength)
	chain.Batch = audit.Batch{Company: company, Run: &chain.run}
	e.auditChains = append(e.auditChains, chain)
	return chain
}

// appendAuditEntry appends entry to the chain of each distinct company.
func (e *executor) appendAuditEntry(entry *wire.AuditEntry, companies ...string) {
	entry.Sequence, entry.RequestIndex, entry.TimeNs, entry.Actor = e.head.Sequence, e.requestIndex, e.head.TimeNs, e.signer.ID
	encoded := e.auditBytes.encodeRecord(entry)
	for index, company := range companies {
		if company == "" || slices.Contains(companies[:index], company) {
			continue
		}
		chain := e.openAuditChain(company)
		chain.Run.Entries = append(chain.Run.Entries, encoded)
		chain.lastIndex, chain.digest = chain.lastIndex+1, audit.ComputeNextDigest(chain.digest, encoded)
		if chain.lastIndex%audit.AnchorInterval == 0 {
			e.saveAuditAnchor(buildNumberedKey(tableAudit, company, chain.lastIndex), chain)
		}
	}
}

func (e *executor) saveAuditAnchor(key []byte, chain *auditChain) {
	e.auditAnchor = wire.AuditAnchor{Index: chain.lastIndex, Digest: chain.digest[:], Sequence: e.head.Sequence, TimeNs: e.head.TimeNs}
	e.saveRecord(key, &e.auditAnchor)
}

func (e *executor) saveAuditChains() (batches []audit.Batch) {
	batches = slices.Grow(batches, len(e.auditChains))
	for _, chain := range e.auditChains {
		e.saveAuditAnchor(e.scratch.buildKey(tableAudit, chain.Company), chain)
		batches = append(batches, chain.Batch)
	}
	return batches
}

// auditOperations records a transaction that succeeded, for the companies of the signer, of each
// namespace and of each principal.
func (e *executor) auditOperations(operations []*wire.Operation, results []*wire.OperationResult) {
	for _, entry := range e.escrowEntries {
		e.appendClusterEntry(entry)
	}
	signerCompany := e.getCompanyName(e.signer.Member)
	for index, step := range operations {
		hasNoEntry := step.GetCondition() != nil || step.GetSpendToken() != nil || step.GetEscrow() != nil
		if results[index].IsUnchanged || hasNoEntry {
			continue
		}
		entry := &e.auditEntry
		*entry = wire.AuditEntry{Version: results[index].Version}
		principal := e.describeOperation(step, entry)
		owner, principalCompany := audit.GetOwner(entry.Target), ""
		if e.members.FindMember(owner) < 0 {
			owner = ""
		}
		if principal != "" {
			principalCompany = e.getCompanyName(e.findPrincipalMember(principal))
		}
		e.appendAuditEntry(entry, signerCompany, owner, principalCompany)
	}
}

// describeOperation sets the action, target and detail of entry, and returns the principal whose
// access the operation changes, if any.
func (e *executor) describeOperation(step *wire.Operation, entry *wire.AuditEntry) (principal string) {
	describeSelection := func(action string, selection *wire.VersionSelection) {
		entry.Action, entry.Target = action, selection.Key
		if len(selection.Versions) > 0 {
			entry.Detail = fmt.Sprintf("versions=%d", selection.Versions)
		}
	}
	switch kind := step.Kind.(type) {
	case *wire.Operation_Put:
		entry.Action, entry.Target = "put", kind.Put.Key
	case *wire.Operation_Delete:
		describeSelection("delete", kind.Delete)
	case *wire.Operation_Undelete:
		describeSelection("undelete", kind.Undelete)
	case *wire.Operation_Destroy:
		describeSelection("destroy", kind.Destroy)
	case *wire.Operation_Purge:
		entry.Action, entry.Target = "purge", kind.Purge.Key
	case *wire.Operation_UpdateMetadata:
		entry.Action, entry.Target = "update_metadata", kind.UpdateMetadata.Key
	case *wire.Operation_InstallDataKey:
		entry.Action, entry.Target = "install_data_key", kind.InstallDataKey.Namespace
	case *wire.Operation_CreateNamespace:
		entry.Action, entry.Target = "create_namespace", kind.CreateNamespace.Namespace
	case *wire.Operation_CreateScope:
		entry.Action, entry.Target = "create_scope", kind.CreateScope.Scope
	case *wire.Operation_DeleteScope:
		entry.Action, entry.Target = "delete_scope", kind.DeleteScope.Scope
	case *wire.Operation_RepairWraps:
		entry.Action, entry.Target = "repair_wraps", kind.RepairWraps.Namespace
	case *wire.Operation_SetGrant:
		grant := kind.SetGrant.Grant
		entry.Action, entry.Target, principal = "grant", kind.SetGrant.Namespace, grant.Principal
		entry.Detail = e.describeGrant(grant)
	case *wire.Operation_RemoveGrant:
		entry.Action, entry.Target, principal = "remove_grant", kind.RemoveGrant.Namespace, kind.RemoveGrant.Principal
		entry.Detail = "principal=" + principal
	case *wire.Operation_SetBlock: // The blocked company is not told: it may have no access to the namespace.
		entry.Action, entry.Target, entry.Detail = "unblock", kind.SetBlock.Namespace, "principal="+kind.SetBlock.Principal
		if kind.SetBlock.IsBlocked {
			entry.Action = "block"
		}
	case *wire.Operation_RegisterWorkload:
		entry.Action, entry.Target = "register_workload", kind.RegisterWorkload.Id
	case *wire.Operation_Revoke:
		entry.Action, entry.Target = "revoke_identity", kind.Revoke.GetId()
		if role, beforeS := operation.GetCutoff(kind.Revoke); role != "" {
			entry.Action, entry.Target = "revoke_issued_before", time.Unix(beforeS, 0).UTC().Format(time.RFC3339)
			entry.Detail = "role=" + string(role)
		} else if entry.Target == "" {
			entry.Action, entry.Target = "revoke_certificate", hex.EncodeToString(kind.Revoke.GetFingerprint())
		}
	default:
		entry.Action = getKindName(step)
	}
	return principal
}

func (e *executor) describeGrant(grant *wire.Grant) string {
	if grant.Permissions != 0 && e.rules.Has(rules.ExtendedGrants) {
		grant = e.normalizeGrant(grant)
	}
	detail := fmt.Sprintf("principal=%s read=%t write=%t", grant.Principal, grant.CanRead, grant.CanWrite)
	if grant.CanPut && e.rules.Has(rules.PutPermission) {
		detail += " put=true"
	}
	if !e.rules.Has(rules.ExtendedGrants) {
		return detail
	}
	detail += restore.FormatDelegations(grant.Permissions)
	if grant.ExpiresAtNs != 0 {
		detail += " expires=" + time.Unix(0, grant.ExpiresAtNs).UTC().Format(time.RFC3339)
	}
	return detail
}

// getKindName returns the name of the field that is set in a message's oneof "kind".
func getKindName(message proto.Message) string {
	reflection := message.ProtoReflect()
	if field := reflection.WhichOneof(reflection.Descriptor().Oneofs().ByName("kind")); field != nil {
		return string(field.Name())
	}
	return ""
}

// auditCommand records a membership command that had an effect, for every company.
func (e *executor) auditCommand(encoded []byte, result *wire.Result) {
	outcome, hasEffect := map[wire.Code]string{
		wire.Code_CODE_OK: "applied", wire.Code_CODE_DEFERRED: "deferred", wire.Code_CODE_APPROVAL_PENDING: "pending",
	}[result.Code]
	var command wire.MembershipCommand
	if !hasEffect || e.rules.Decode(encoded, &command) != nil {
		return
	}
	entry := &wire.AuditEntry{Action: getKindName(&command), Detail: "outcome=" + outcome}
	switch kind := command.Kind.(type) {
	case *wire.MembershipCommand_InstallKeys:
		entry.Target, entry.Version = e.getCompanyName(e.signer.Member), kind.InstallKeys.Generation+1
		entry.Detail += fmt.Sprintf(" active_key=%x", e.signer.PublicKey)
	case *wire.MembershipCommand_RevokeKey:
		entry.Target = e.getCompanyName(int(kind.RevokeKey.Member))
		entry.Detail += fmt.Sprintf(" key=%x", kind.RevokeKey.PublicKey)
		if len(kind.RevokeKey.PublicKey) == 0 && e.rules.Has(rules.ImmediateKeyRevocation) {
			entry.Detail += fmt.Sprintf("interim barrier=%x", kind.RevokeKey.BarrierDigest)
		}
	case *wire.MembershipCommand_Suspend:
		if entry.Target = e.getCompanyName(int(kind.Suspend.Member)); kind.Suspend.IsLift {
			entry.Action = "lift_suspension"
		}
	case *wire.MembershipCommand_Approve:
		e.describeProposal(entry, kind.Approve.Change)
	case *wire.MembershipCommand_Withdraw:
		e.describeProposal(entry, kind.Withdraw.GetChange())
		if len(kind.Withdraw.GetChange()) == 0 && e.rules.Has(rules.PendingSuspensions) {
			entry.Target = e.getCompanyName(int(kind.Withdraw.GetMember()))
			entry.Detail += fmt.Sprintf(" change=suspend is_lift=%t", kind.Withdraw.GetIsLift())
		}
	case *wire.MembershipCommand_RequestRotation, *wire.MembershipCommand_RequestCheckpoint:
		entry.Target = e.getCompanyName(e.signer.Member)
	}
	e.appendClusterEntry(entry)
}

func (e *executor) auditQuotaChange(company string, quota *wire.Quota) {
	e.appendClusterEntry(&wire.AuditEntry{Action: "set_quota", Target: company, Detail: fmt.Sprintf(
		"max_bytes=%d max_keys=%d max_requests_per_second=%d max_work_per_second=%d",
		quota.MaxBytes, quota.MaxKeys, quota.MaxRequestsPerSecond, quota.MaxWorkPerSecond)})
}

func (e *executor) appendClusterEntry(entry *wire.AuditEntry) {
	var companies []string
	for member := range e.members.Members {
		if !e.members.IsRemoved(member) {
			companies = append(companies, e.getCompanyName(member))
		}
	}
	e.appendAuditEntry(entry, companies...)
}

func (q *queryEvaluator) readAuditAnchor(query *wire.AuditQuery) *wire.QueryResult {
	if !q.canAudit() {
		return &wire.QueryResult{Code: wire.Code_CODE_DENIED}
	}
	company := q.getCompanyName(q.reader.Member)
	head := q.loadAuditHead(company)
	anchor, storedCount := head, head.Index/audit.AnchorInterval
	switch selector := query.GetSelector().(type) {
	case *wire.AuditQuery_MinIndex:
		anchor = cmp.Or(q.findAuditAnchor(company, selector.MinIndex), head)
	case *wire.AuditQuery_BeforeTimeNs:
		earlierCount := sort.Search(int(storedCount), func(number int) bool {
			return q.findAuditAnchor(company, uint64(number+1)*audit.AnchorInterval).GetTimeNs() >= selector.BeforeTimeNs
		})
		anchor = q.loadAuditAnchor(company, uint64(earlierCount)*audit.AnchorInterval)
	}
	if restore := (&wire.AuditAnchor{}); q.loadRecord(buildRestoreAnchorKey(company), restore) {
		anchor.RestoreIndex = restore.Index
	}
	q.observeChange(anchor.Sequence)
	return &wire.QueryResult{Code: wire.Code_CODE_OK, Audit: anchor}
}

// findAuditAnchor returns the first anchor from minIndex on, or nil. A restore skips indexes.
func (r *recordReader) findAuditAnchor(company string, minIndex uint64) (anchor *wire.AuditAnchor) {
	if minIndex == 0 {
		return r.loadAuditAnchor(company, 0)
	}
	r.scanRange(buildNumberedKey(tableAudit, company, minIndex), buildNumberedKey(tableAudit, company, math.MaxUint64), func(key, value []byte) bool {
		anchor = &wire.AuditAnchor{}
		r.decodeRecord(key, bytes.Clone(value), anchor)
		return false
	})
	return anchor
}

// listRejections returns the bitmap of wire.ReadAnswer.Rejections, or nil if no bit is set.
func listRejections(query *wire.Query, result *wire.QueryResult) (bitmap []byte) {
	isRejection := func(code wire.Code) bool { return code != wire.Code_CODE_OK && code != wire.Code_CODE_NOT_FOUND }
	if result.Values == nil && !isRejection(result.Code) {
		return nil
	}
	for index := range max(1, min(len(query.GetMultiGet().GetGets()), wire.MaxMultiGetCount)) {
		if index >= len(result.Values) || isRejection(result.Values[index].Code) {
			bitmap = append(bitmap, make([]byte, index/8+1-len(bitmap))...)
			bitmap[index/8] |= 1 << (index % 8)
		}
	}
	return bitmap
}

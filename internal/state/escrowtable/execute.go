package escrowtable

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These constants are part of the replicated rules. Every issuer reads each changed record, so the charge for its bytes
// keeps a company's changes to about 1 MB/s under the default quota.
const (
	// baseWork covers the verification of the costliest chain, and the scan of a company's requests.
	baseWork            = 1256
	changedBytesPerWork = 4
	// maxChangeWork keeps other companies' large votes from pushing an operation above a transaction's limit.
	maxChangeWork = 16_000
)

// Execution is the environment of one operation.
type Execution struct {
	Store               Store
	Members             *membership.MemberList
	Chains              membership.ChainVerifier
	IsRevoked           func(*membership.Identity) bool
	ClusterID, OriginID wire.Digest
	Sequence            uint64
	TimeNs              int64
	MaxClockSkewNs      int64
	// Signer is admitted, so its company is a voter.
	Signer *membership.Identity

	// AuditEntries describes the operation's effects, for every company. It is empty if nothing has changed.
	AuditEntries []*wire.AuditEntry

	changedBytes     int
	extraWork        int64
	isRepeatedReport bool
}

// GetWork returns the work of Execute beyond its records. An issuer's decision, share and first report have none,
// because another company's request causes them, and must not use up this company's quota.
func (e *Execution) GetWork() int64 {
	if e.Signer.Role != pki.RoleOperator && !e.isRepeatedReport {
		return 0
	}
	return baseWork + e.extraWork + int64(min(e.changedBytes/changedBytesPerWork, maxChangeWork))
}

// Execute applies step. With any code but CODE_OK, the caller rolls the writes back.
func (e *Execution) Execute(step *wire.EscrowOperation) wire.Code {
	requiredRole := pki.RoleOperator
	switch step.GetKind().(type) {
	case nil:
		return wire.Code_CODE_INVALID
	case *wire.EscrowOperation_Decide, *wire.EscrowOperation_Share, *wire.EscrowOperation_Report_:
		requiredRole = pki.RoleIssuer
	}
	if e.Signer.Role != requiredRole {
		return wire.Code_CODE_DENIED
	}
	switch kind := step.Kind.(type) {
	case *wire.EscrowOperation_Create:
		return e.createSecret(kind.Create)
	case *wire.EscrowOperation_Report_:
		return e.saveReport(kind.Report)
	case *wire.EscrowOperation_Request:
		return e.createRequest(kind.Request)
	default:
		return e.changeRequest(step)
	}
}

func (e *Execution) getCompany() string { return e.Members.Members[e.Signer.Member].Name }

func (e *Execution) addAuditEntry(action string, header escrow.Header, format string, arguments ...any) {
	e.AuditEntries = append(e.AuditEntries, &wire.AuditEntry{
		Action: "escrow_" + action, Target: header.Name, Version: header.Version, Detail: fmt.Sprintf(format, arguments...),
	})
}

func describePolicy(policy *wire.EscrowPolicy) string {
	return fmt.Sprintf("approvals=%d delay=%s approvers=%s requesters=%s", policy.ApprovalCount,
		time.Duration(policy.DelayNs), strings.Join(policy.Approvers, ","), strings.Join(policy.Requesters, ","))
}

// checkVersion returns CODE_CONFLICT if the member list has changed since the writer read it.
func (e *Execution) checkVersion(version *wire.EscrowVersion) (escrow.Header, wire.Code) {
	header, err := escrow.DecodeVersion(version)
	switch {
	case err != nil || !bytes.Equal(header.OriginClusterId, e.OriginID[:]):
		return header, wire.Code_CODE_INVALID
	case !header.IsForMembers(e.Members):
		return header, wire.Code_CODE_CONFLICT
	case escrow.CheckPolicy(header.Policy, e.Members) != nil:
		return header, wire.Code_CODE_INVALID
	}
	return header, wire.Code_CODE_OK
}

func (e *Execution) createSecret(version *wire.EscrowVersion) wire.Code {
	header, code := e.checkVersion(version)
	if code != wire.Code_CODE_OK {
		return code
	}
	owner := operation.SplitPath(header.Name).Company
	if owner != e.getCompany() {
		return wire.Code_CODE_DENIED
	}
	company := loadCompany(e.Store, owner)
	if _, exists := loadSecret(e.Store, header.Name); exists || header.Version != company.DestroyedVersion+1 {
		return wire.Code_CODE_CONFLICT
	}
	if company.SecretCount++; company.SecretCount > escrow.MaxSecretCount {
		return wire.Code_CODE_LIMIT_EXCEEDED
	}
	e.Store.SetValue(buildKey(SecretPrefix, kindCompany, owner), wire.Encode(company))
	e.installVersion(header.Name, version, e.Signer.ID, 0)
	e.addAuditEntry("put", header, "%s", describePolicy(header.Policy))
	return wire.Code_CODE_OK
}

// installVersion takes the change number of the version that it replaces, or 0.
func (e *Execution) installVersion(name string, version *wire.EscrowVersion, author string, changeNumber uint64) {
	e.Store.SetValue(buildKey(SecretPrefix, kindCiphertext, name), version.Ciphertext)
	e.saveSecret(name, &wire.EscrowSecret{
		Header: version.Header, Wraps: version.Wraps, Reports: make([]wire.EscrowReport, len(version.Wraps)),
		Author: author, CreatedAtNs: e.TimeNs, ChangeNumber: changeNumber,
	})
}

// destroySecret remembers the version, so that its owner cannot put that header, or an earlier one, again.
func (e *Execution) destroySecret(secret escrow.Secret) {
	name := secret.Header.Name
	owner := operation.SplitPath(name).Company
	company := loadCompany(e.Store, owner)
	company.SecretCount--
	company.DestroyedVersion = max(company.DestroyedVersion, secret.Header.Version)
	e.Store.SetValue(buildKey(SecretPrefix, kindCompany, owner), wire.Encode(company))
	e.Store.DeleteKey(buildKey(SecretPrefix, kindRecord, name))
	e.Store.DeleteKey(buildKey(SecretPrefix, kindCiphertext, name))
	e.Store.DeleteKey(buildChangeKey(secret.Record.ChangeNumber))
}

func (e *Execution) saveReport(report *wire.EscrowOperation_Report) wire.Code {
	secret, exists := loadSecret(e.Store, report.GetName())
	if !exists || !bytes.Equal(secret.Header.Digest[:], report.HeaderDigest) {
		return wire.Code_CODE_NOT_FOUND
	}
	holder := secret.Header.FindHolder(e.getCompany())
	if holder < 0 {
		return wire.Code_CODE_DENIED
	}
	if converted := escrow.ConvertToReport(report.IsValid); secret.Record.Reports[holder] != converted {
		e.isRepeatedReport = secret.Record.Reports[holder] != wire.EscrowReport_ESCROW_REPORT_NONE
		secret.Record.Reports[holder] = converted
		e.saveSecret(report.Name, secret.Record)
		e.addAuditEntry("report", secret.Header, "is_valid=%t", report.IsValid)
	}
	return wire.Code_CODE_OK
}

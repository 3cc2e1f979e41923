package state

import (
	"bytes"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (e *executor) executeInstallDataKey(install *wire.InstallDataKey, result *wire.OperationResult) wire.Code {
	name, access := e.authorizeSigner(e.selectScopeParser(operation.ParseScope), install.Namespace, permissionPut)
	access.requireScope(install.Namespace)
	if access.code != wire.Code_CODE_OK {
		return access.code
	}
	chain := &access.chain
	status := chain.getDataKeyStatus()
	install = e.selectFallback(install, status)
	if len(install.Commitment) == 0 || len(install.Commitment) > wire.MaxCommitmentBytes || !areWrapSizesValid(install.Wraps) {
		return wire.Code_CODE_INVALID
	}
	version := status.Version + 1
	if install.AccessVersion != chain.sumAccessVersions() || install.PreviousVersion != status.Version ||
		!coversRecipients(install.Wraps, version, name.Company, e.listMeteredRecipients(chain)) {
		return wire.Code_CODE_STALE_DATA_KEY
	}
	if e.awaitsConfirmation(name.Company) || (len(install.Wraps) == 0 && e.rules.Has(rules.RequiredRecipients)) {
		return wire.Code_CODE_DENIED
	}
	// Replicas cannot check a wrap, so a writer that finds a bad one must be able to replace another author's key.
	if !status.IsStale && !e.isOwnerOperator(e.signer, name) && (!e.rules.Has(rules.RepairableWraps) || e.loadDataKey(install.Namespace, status.Version).Author == e.signer.ID) {
		return wire.Code_CODE_DENIED
	}
	for _, wrap := range install.Wraps {
		e.saveOriginalWrap(install.Namespace, wrap)
	}
	e.saveRecord(buildNumberedKey(tableDataKey, install.Namespace, version), &wire.DataKey{Version: version, Commitment: install.Commitment, Author: e.signer.ID})
	for _, outer := range chain.listOuterScopes() {
		e.saveGrantExpiries(outer) // Otherwise a correction of log time could lower the sum below.
	}
	record := chain.getInnermost().record.CloneVT()
	record.OuterStalenessSum = chain.sumOuterStaleness()
	record.DataKeyStatus = &wire.DataKeyStatus{Version: version, Commitment: install.Commitment}
	record.RevocationNumber = e.head.RevocationNumber
	e.saveNamespace(install.Namespace, record)
	if status.Version > 0 && e.head.HasDataKeyCounts {
		e.updateDataKeyUse(install.Namespace, status.Version, 0)
	}
	result.Version = version
	return wire.Code_CODE_OK
}

// isDataKeyUsable accepts a key that was current after the write began, although it is stale or superseded by now.
// Whoever lost access before the write began never had that key. A rejection would hide the ciphertext
// from no replica, and would let a grantee that keeps revoking starve every writer (S4).
func (e *executor) isDataKeyUsable(put *wire.Put, version uint64, chain *scopeChain) bool {
	if put.ScopeLength != chain.getScopeLength() && e.rules.Has(rules.Scopes) {
		return false // The grantees of the innermost scope could not decrypt the value (S6).
	}
	status := chain.getDataKeyStatus()
	if put.IsDataKeyFresh && e.rules.Has(rules.FreshDataKeys) {
		isInstalled := version > chain.getInnermost().record.DeletedDataKeyVersion && version <= status.Version
		isCurrent := version == status.Version && len(status.Commitment) > 0
		return isInstalled && (isCurrent || e.hasDataKey(chain.getInnermost().name, version))
	}
	return !status.IsStale && version == status.Version
}

// A new wrapping key voids every pending install in the company's namespaces, so writers need time
// between two of them.
const (
	publicationInterval   = 2 * time.Second
	publicationBurstCount = 8
)

// takePublicationToken reports whether the signer's company may replace its wrapping keys now.
func (e *executor) takePublicationToken() bool {
	if !e.rules.Has(rules.OrderedWrappingKeys) {
		return true
	}
	isAllowed := false
	e.updateSignerCompany(func(record *wire.CompanyRecord) {
		latestNs := e.head.TimeNs + int64(publicationBurstCount*publicationInterval)
		if record.PublicationRefillTimeNs < e.head.TimeNs || record.PublicationRefillTimeNs > latestNs { // Log time can move back.
			record.PublicationRefillTimeNs = e.head.TimeNs
		}
		record.PublicationRefillTimeNs += int64(publicationInterval)
		isAllowed = record.PublicationRefillTimeNs <= latestNs
	})
	return isAllowed
}

func (e *executor) updateSignerCompany(update func(record *wire.CompanyRecord)) {
	e.updateCompanyRecord(e.getCompanyName(e.signer.Member), update)
}

func (e *executor) updateCompanyRecord(company string, update func(record *wire.CompanyRecord)) {
	key, record := buildKey(tableCompany, company), &wire.CompanyRecord{}
	e.loadRequiredRecord(key, record)
	update(record)
	e.saveAccessRecord(key, record)
}

func areWrapSizesValid(wraps []*wire.KeyWrap) bool {
	return !slices.ContainsFunc(wraps, func(wrap *wire.KeyWrap) bool {
		return len(wrap.Ciphertext) == 0 || len(wrap.Ciphertext) > wire.MaxWrapBytes
	})
}

// coversRecipients reports whether wraps has exactly one entry for the issuer of each of companies,
// and one for the owner's recovery key if the owner is among them.
func coversRecipients(wraps []*wire.KeyWrap, version uint64, owner string, companies []string) bool {
	hasWrap := func(company string, isRecovery bool) bool {
		return slices.ContainsFunc(wraps, func(wrap *wire.KeyWrap) bool {
			return wrap.DataKeyVersion == version && wrap.Company == company && wrap.IsRecovery == isRecovery
		})
	}
	expectedCount := len(companies)
	if slices.Contains(companies, owner) {
		if !hasWrap(owner, true) {
			return false
		}
		expectedCount++
	}
	return len(wraps) == expectedCount &&
		!slices.ContainsFunc(companies, func(company string) bool { return !hasWrap(company, false) })
}

// saveRecipientWraps stores the wraps that come with the change that makes company a recipient (S3).
func (e *executor) saveRecipientWraps(namespace string, wraps []*wire.KeyWrap, company string, currentVersion uint64) wire.Code {
	if !areWrapSizesValid(wraps) {
		return wire.Code_CODE_INVALID
	}
	if len(wraps) > wire.MaxPageCount && e.rules.Has(rules.BoundedWork) {
		return wire.Code_CODE_LIMIT_EXCEEDED
	}
	var lastVersion uint64
	for _, wrap := range wraps {
		if wrap.DataKeyVersion <= lastVersion || wrap.Company != company || wrap.IsRecovery {
			return wire.Code_CODE_INVALID
		}
		lastVersion = wrap.DataKeyVersion
	}
	if lastVersion != currentVersion {
		return wire.Code_CODE_STALE_DATA_KEY
	}
	for _, wrap := range wraps {
		if e.hasDataKey(namespace, wrap.DataKeyVersion) {
			e.saveOriginalWrap(namespace, wrap)
		}
	}
	return wire.Code_CODE_OK
}

// saveOriginalWrap keeps the repairs of a company that was a recipient before.
func (e *executor) saveOriginalWrap(namespace string, wrap *wire.KeyWrap) {
	key, record := buildWrapsKey(namespace, wrap.DataKeyVersion, wrap.Company, wrap.IsRecovery), &wire.WrapsRecord{}
	if e.rules.Has(rules.RepairableWraps) && e.loadRecord(key, record) {
		e.addUsage(audit.GetOwner(namespace), len(wrap.Ciphertext)-len(record.Wraps[0].Ciphertext), 0)
		record.Wraps[0] = e.attributeWrap(wrap)
	} else {
		e.addUsage(audit.GetOwner(namespace), computeRecordBytes(namespace)+len(wrap.Ciphertext), 0)
		record.Wraps = []*wire.KeyWrap{e.attributeWrap(wrap)}
	}
	e.saveRecord(key, record)
}

// attributeWrap returns wrap without unknown fields, and with the signer as its author.
func (e *executor) attributeWrap(wrap *wire.KeyWrap) *wire.KeyWrap {
	return &wire.KeyWrap{DataKeyVersion: wrap.DataKeyVersion, Company: wrap.Company, IsRecovery: wrap.IsRecovery, Ciphertext: wrap.Ciphertext, Author: e.signer.ID}
}

// executeRepairWraps never replaces another company's wrap: that would let one grantee destroy
// every copy of a data key.
func (e *executor) executeRepairWraps(repair *wire.RepairWraps) wire.Code {
	if !e.rules.Has(rules.RepairableWraps) {
		repair = &wire.RepairWraps{Namespace: repair.Namespace, Wraps: repair.Wraps}
	}
	name, err := e.selectScopeParser(operation.ParseScope)(repair.Namespace)
	if err != nil || len(repair.Wraps)+len(repair.CompletedCompanies) == 0 || !areWrapSizesValid(repair.Wraps) {
		return wire.Code_CODE_INVALID
	}
	if len(repair.Wraps) > wire.MaxPageCount || len(repair.CompletedCompanies) > wire.MaxMemberCount {
		return wire.Code_CODE_LIMIT_EXCEEDED
	}
	var chain scopeChain
	e.loadScopeChain(&chain, name, repair.Namespace)
	namespace := chain.getInnermost().getRecord()
	author, recipients := e.getCompanyName(e.signer.Member), e.listMeteredRecipients(&chain)
	isAdministrator := e.authorizeAccess(e.signer, name, repair.Namespace, permissionAdmin).code == wire.Code_CODE_OK
	canRepair := (isAdministrator || canActForCompany(e.signer.Role)) && slices.Contains(recipients, author)
	if !canRepair || chain.getInnermost().name != repair.Namespace {
		return wire.Code_CODE_DENIED
	}
	if repair.AccessVersion != 0 && repair.AccessVersion != chain.sumAccessVersions() {
		return wire.Code_CODE_STALE_DATA_KEY
	}
	for _, wrap := range repair.Wraps {
		key, record := buildWrapsKey(repair.Namespace, wrap.DataKeyVersion, wrap.Company, wrap.IsRecovery), &wire.WrapsRecord{}
		if !slices.Contains(recipients, wrap.Company) {
			return wire.Code_CODE_NOT_FOUND
		}
		if !e.loadRecord(key, record) {
			// A first grant has omitted this version, or it was installed while the owner was removed.
			canBeMissing := !wrap.IsRecovery || (wrap.Company == name.Company && e.rules.Has(rules.RemovedOwners))
			if !canBeMissing || wrap.DataKeyVersion == 0 || wrap.DataKeyVersion > namespace.DataKeyStatus.Version {
				return wire.Code_CODE_NOT_FOUND
			}
			if e.hasDataKey(repair.Namespace, wrap.DataKeyVersion) {
				e.saveOriginalWrap(repair.Namespace, wrap)
			}
			continue
		}
		// An equal repair of another company does not count: that company could replace it.
		if e.rules.Has(rules.RepairableWraps) && bytes.Equal(record.Wraps[0].Ciphertext, wrap.Ciphertext) {
			continue
		}
		previousBytes := record.SizeVT()
		if index := slices.Index(record.RepairingCompanies, author); index >= 0 {
			record.Wraps[index+1] = e.attributeWrap(wrap)
		} else {
			record.Wraps, record.RepairingCompanies = append(record.Wraps, e.attributeWrap(wrap)), append(record.RepairingCompanies, author)
		}
		e.addUsage(author, record.SizeVT()-previousBytes, 0)
		e.saveRecord(key, record)
	}
	record := namespace.CloneVT()
	if isAdministrator {
		isCompleted := func(company string) bool { return slices.Contains(repair.CompletedCompanies, company) }
		record.IncompleteRecipients = slices.DeleteFunc(record.IncompleteRecipients, isCompleted)
		record.UnblockedCompanies = slices.DeleteFunc(record.UnblockedCompanies, isCompleted)
	}
	e.saveNamespace(repair.Namespace, record) // Advances the last change of reads of the wraps.
	return wire.Code_CODE_OK
}

package state

import (
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (q *queryEvaluator) readDataKeyStatus(query *wire.DataKeyStatusQuery) *wire.QueryResult {
	access := q.authorizeScope(q.reader, query.GetNamespace(), query.GetKey(), permissionAny)
	q.observeScopes(&access.chain)
	status := access.chain.getDataKeyStatus()
	q.result.Code, q.result.DataKeyStatus = access.code, status
	q.result.ScopeLength, q.result.HasScopes = access.chain.getScopeLength(), hasScopes(access.chain.scopes[0].getRecord())
	isUsable := !status.GetIsStale() && status.GetVersion() == query.GetUsableVersion()
	if query.GetIncludesRecipients() && access.code == wire.Code_CODE_OK && !isUsable {
		q.result.Namespace = q.buildKeyRecord(&access.chain)
	}
	q.result.RewindSequence = q.getHeadRecord().RewindSequence
	q.observeChange(q.result.RewindSequence)
	return &q.result
}

func (q *queryEvaluator) readNamespace(query *wire.NamespaceQuery) *wire.QueryResult {
	access := q.authorizeScope(q.reader, query.GetNamespace(), "", permissionAny)
	if access.code != wire.Code_CODE_OK {
		return &wire.QueryResult{Code: access.code}
	}
	chain := &access.chain
	q.observeScopes(chain)
	namespace := q.buildKeyRecord(chain)
	namespace.Grants = listUnheldGrants(chain.getInnermost().record)
	namespace.BlockedPrincipals = listDeniedPrincipals(chain.scopes[0].record)
	namespace.UnblockedCompanies = chain.scopes[0].record.UnblockedCompanies
	namespace.RecordsUndeletes = chain.length > 1 && q.hasRecordedUndeletes(chain.getInnermost().record)
	result := &wire.QueryResult{Code: wire.Code_CODE_OK, Namespace: namespace}
	if result.SizeVT() > wire.MaxQueryResultBytes {
		return &wire.QueryResult{Code: wire.Code_CODE_LIMIT_EXCEEDED}
	}
	return result
}

// hasRecordedUndeletes reports whether scope was created under rules.UndeleteAccess, whose revision also builds the
// grantee index. The result never changes for one scope.
func (q *queryEvaluator) hasRecordedUndeletes(scope *wire.NamespaceRecord) bool {
	indexSequence := q.getHeadRecord().GranteeIndexSequence
	return q.rules.Has(rules.UndeleteAccess) && indexSequence != 0 && scope.CreatedSequence >= indexSequence
}

// buildKeyRecord returns what a writer needs to verify the current data key, or to install the next one.
func (q *queryEvaluator) buildKeyRecord(chain *scopeChain) *wire.Namespace {
	scope, record := chain.getInnermost(), chain.getInnermost().record
	namespace := &wire.Namespace{AccessVersion: chain.sumAccessVersions(), DataKeyStatus: chain.getDataKeyStatus()}
	for _, company := range q.listScopeRecipients(chain) {
		namespace.Recipients = append(namespace.Recipients, q.buildRecipient(company, false))
	}
	if q.canReceiveWraps(scope.owner) {
		namespace.Recipients = append(namespace.Recipients, q.buildRecipient(scope.owner, true))
	}
	namespace.OriginClusterId = q.getOriginID()
	if version := record.DataKeyStatus.Version; len(record.DataKeyStatus.Commitment) > 0 {
		namespace.DataKeyAuthor = q.loadDataKey(scope.name, version).Author
		for _, recipient := range namespace.Recipients {
			if wraps := (&wire.WrapsRecord{}); q.loadRecord(buildWrapsKey(scope.name, version, recipient.Company, recipient.IsRecovery), wraps) {
				recipient.CurrentWrap = wraps.Wraps[0].Ciphertext
			}
		}
	}
	for _, recipient := range namespace.Recipients {
		recipient.IsIncomplete = slices.Contains(record.IncompleteRecipients, recipient.Company) ||
			(chain.length > 1 && q.mayLackWraps(scope, recipient.Company))
	}
	return namespace
}

func (q *queryEvaluator) getOriginID() []byte {
	originID := q.genesis.GetOriginID()
	return originID[:]
}

func (r *recordReader) loadDataKey(namespace string, version uint64) *wire.DataKey {
	dataKey := &wire.DataKey{}
	r.loadRequiredRecord(buildNumberedKey(tableDataKey, namespace, version), dataKey)
	return dataKey
}

// readCommitments observes the change of a namespace only for a removed version, whose result is the one from before
// its install. A commitment never changes.
func (q *queryEvaluator) readCommitments(query *wire.CommitmentsQuery) *wire.QueryResult {
	if query.GetStoredNamespace() != "" {
		return q.readStoredCommitments(query)
	}
	keyCount := len(query.GetNamespaces())
	if keyCount == 0 || keyCount > wire.MaxPageCount || keyCount != len(query.Versions) {
		return &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	}
	result := &q.result
	result.Code, result.Commitments, result.OriginClusterId = wire.Code_CODE_OK, make([][]byte, keyCount), q.getOriginID()
	for index, version := range query.Versions {
		access := q.authorizeScope(q.reader, query.Namespaces[index], "", permissionAny)
		if q.hasTooManyNamespaces() {
			return &wire.QueryResult{Code: wire.Code_CODE_LIMIT_EXCEEDED}
		}
		if version != 0 && version <= access.chain.getDataKeyStatus().GetVersion() {
			key := q.scratch.buildNumberedKey(tableDataKey, query.Namespaces[index], version)
			dataKey := loadDataKeyRecord[wire.DataKey](q, key)
			if dataKey == nil {
				q.observeScopes(&access.chain)
			}
			result.Commitments[index] = dataKey.GetCommitment()
		}
	}
	return result
}

func (q *queryEvaluator) buildRecipient(company string, isRecovery bool) *wire.Recipient {
	record := q.loadCompany(company)
	q.observeChange(record.GetInvalidationSequence())
	if isRecovery {
		return &wire.Recipient{Company: company, IsRecovery: true, Key: record.GetRecoveryKey()}
	}
	return &wire.Recipient{Company: company, Key: record.GetIssuerKey(), IsUnconfirmed: record.GetIsIssuerKeyUnconfirmed()}
}

func (q *queryEvaluator) readWrappingKeys(query *wire.WrappingKeysQuery) *wire.QueryResult {
	if q.members.FindMember(query.GetCompany()) < 0 {
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}
	}
	return &wire.QueryResult{Code: wire.Code_CODE_OK, WrappingKeys: []*wire.Recipient{q.buildRecipient(query.Company, false), q.buildRecipient(query.Company, true)}}
}

func (q *queryEvaluator) readAdmission(query *wire.AdmissionQuery) *wire.QueryResult {
	subject, code := q.admitSubject(query.GetSubject(), query.GetSubject().GetId() == q.reader.ID)
	if code == wire.Code_CODE_OK && q.reader.Role == pki.RoleIssuer && q.isWorkloadBeforePublication(subject) {
		code = wire.Code_CODE_CONFLICT
	}
	result := &wire.QueryResult{Code: code}
	if code == wire.Code_CODE_OK && query.IncludeRevocationSequence {
		result.RevocationSequence = q.loadCompany(q.getCompanyName(q.reader.Member)).GetInvalidationSequence()
		q.observeChange(result.RevocationSequence)
	}
	return result
}

// admitSubject checks an identity of the reader's own company against the revocations. isOwnID lets any reader ask.
func (q *queryEvaluator) admitSubject(subject *wire.Subject, isOwnID bool) (*membership.Identity, wire.Code) {
	identity, _ := q.parseSubjectID(subject.GetId())
	fingerprints, areFingerprintsValid := membership.ParseFingerprints(subject.GetFingerprints())
	if identity == nil || !areFingerprintsValid || subject.SizeVT() > 2*wire.MaxCertificateBytes {
		return nil, wire.Code_CODE_INVALID
	}
	identity.RootSigned = subject.GetRootSigned().CloneVT() // A cache retains identity, and subject aliases a frame.
	for _, group := range subject.GetGroups() {
		identity.Groups = append(identity.Groups, strings.Clone(group))
	}
	identity.OmittedGroups = slices.Clone(subject.GetOmittedGroups())
	if !canActForCompany(q.reader.Role) && !isOwnID || identity.Member != q.reader.Member {
		return nil, wire.Code_CODE_DENIED
	}
	identity.Fingerprints, identity.FirstIssuedUnix = fingerprints, subject.GetFirstIssuedS()
	if isOwnID && identity.FirstIssuedUnix == 0 {
		identity.FirstIssuedUnix = q.reader.FirstIssuedUnix
	}
	if q.isRevoked(identity) {
		return nil, wire.Code_CODE_NOT_ADMITTED
	}
	return identity, wire.Code_CODE_OK
}

// getAdministrator returns the reader, or for an issuer an operator of its company. An issuer can name one as its subject anyway.
func (q *queryEvaluator) getAdministrator() *membership.Identity {
	if q.reader.Role != pki.RoleIssuer {
		return q.reader
	}
	return q.buildOwnOperator()
}

func (q *queryEvaluator) buildOwnOperator() *membership.Identity {
	return &membership.Identity{Member: q.reader.Member, Identity: pki.Identity{Role: pki.RoleOperator}}
}

// readWraps returns the wraps together with the verdict on the subject, in one read (S3).
func (q *queryEvaluator) readWraps(query *wire.WrapsQuery) *wire.QueryResult {
	subject, required := q.reader, permissionOwner
	if !query.GetIsRecovery() && query.GetSubject() == nil && q.reader.Role == pki.RoleIssuer {
		subject = q.getAdministrator()
	} else if !query.GetIsRecovery() {
		if q.reader.Role != pki.RoleIssuer {
			return &wire.QueryResult{Code: wire.Code_CODE_DENIED}
		}
		var code wire.Code
		if subject, code = q.admitSubject(query.GetSubject(), false); code != wire.Code_CODE_OK {
			return &wire.QueryResult{Code: code}
		}
		required = permissionAny
	}
	access := q.authorizeScope(subject, query.GetNamespace(), query.GetKey(), required)
	if access.code != wire.Code_CODE_OK {
		return &wire.QueryResult{Code: access.code}
	}
	q.observeScopes(&access.chain)
	if query.SelectsStoredVersions {
		return q.readStoredWraps(&access.chain, query)
	}
	scope, version := access.chain.getInnermost(), query.DataKeyVersion
	if version == 0 {
		version = scope.record.DataKeyStatus.Version
	}
	wrapsKey := buildWrapsKey(scope.name, version, q.getCompanyName(q.reader.Member), query.IsRecovery)
	record := loadDataKeyRecord[wire.WrapsRecord](q, wrapsKey)
	if record == nil {
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}
	}
	key := q.scratch.buildNumberedKey(tableDataKey, scope.name, version)
	wraps := &wire.WrappedDataKey{DataKey: loadDataKeyRecord[wire.DataKey](q, key), Wraps: record.Wraps}
	if wraps.DataKey == nil {
		q.reportMissingRecord(key)
	}
	q.result.Code, q.result.Wraps = wire.Code_CODE_OK, wraps
	return &q.result
}

func (q *queryEvaluator) readWrapDigests(query *wire.WrapDigestsQuery) *wire.QueryResult {
	if count := len(query.GetVersions()); count == 0 || count > wire.MaxPageCount || q.members.FindMember(query.Company) < 0 {
		return &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	}
	access := q.authorizeScope(q.reader, query.Namespace, "", permissionAdmin)
	if access.code != wire.Code_CODE_OK {
		return &wire.QueryResult{Code: access.code}
	}
	q.observeScopes(&access.chain)
	result := &wire.QueryResult{Code: wire.Code_CODE_OK, WrapDigests: make([][]byte, len(query.Versions))}
	for index, version := range query.Versions {
		if record := (&wire.WrapsRecord{}); q.loadRecord(buildWrapsKey(query.Namespace, version, query.Company, false), record) {
			digest := sha256.Sum256(record.Wraps[0].Ciphertext)
			result.WrapDigests[index] = digest[:]
		}
	}
	return result
}

func (q *queryEvaluator) readEpoch(query *wire.EpochQuery) *wire.QueryResult {
	number := q.getHeadRecord().NextEpoch
	if query != nil && query.Number != nil {
		number = *query.Number
	}
	var epoch wire.Epoch
	key := buildEpochKey(number)
	record := &wire.EpochRecord{Epoch: q.getBytes(key)}
	if record.Epoch == nil || !q.decodeRecord(key, record.Epoch, &epoch) {
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}
	}
	q.observeChange(epoch.ParentSequence)
	record.MemberList = q.getBytes(buildKey(tableMemberList, epoch.MemberListDigest))
	if query.GetIncludeCertificates() {
		for _, keys := range epoch.Keys {
			record.Certificates = append(record.Certificates, &wire.MemberCertificates{ActiveChain: q.loadSigningKey(keys.ActiveKey).GetChain()})
		}
	}
	return &wire.QueryResult{Code: wire.Code_CODE_OK, Epoch: record}
}

func (q *queryEvaluator) readHead() *wire.QueryResult {
	head := q.getHeadRecord()
	q.observeChange(head.Sequence)
	return &wire.QueryResult{Code: wire.Code_CODE_OK, Head: &wire.LogPoint{Sequence: head.Sequence, TimeNs: head.TimeNs}, RewindSequence: head.RewindSequence}
}

func (q *queryEvaluator) readMembership() *wire.QueryResult {
	record := q.loadMembership()
	q.observeChange(record.GetChangeSequence())
	state := &wire.MembershipState{
		DecisionCounter: record.GetDecisionCounter(),
		Members:         record.GetMembers(),
		ProtocolVersion: getProtocolVersion(q.getHeadRecord()),
	}
	for _, entry := range record.GetApprovals() {
		state.Approvals = append(state.Approvals, entry.Approval)
	}
	return &wire.QueryResult{Code: wire.Code_CODE_OK, Membership: state}
}

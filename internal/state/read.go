package state

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Answer is one replica's answer to a query.
type Answer struct {
	// Epoch and ExecutedSequence are the latest, whatever sequence number was read.
	Epoch            *membership.Epoch
	ExecutedSequence uint64
	// LastChange makes the answer unambiguous (R4): if two states give the same Result and
	// LastChange, so does every state between them.
	LastChange uint64
	// Result is an encoded wire.QueryResult, and ResultDigest its digest.
	Result       []byte
	ResultDigest wire.Digest
	// Rejections is wire.ReadAnswer.Rejections.
	Rejections []byte
	// EvaluatedBytes is the length of the result, or of the values loaded for it if that is more. It is 0 if the digest was cached.
	EvaluatedBytes  int
	IsReaderRevoked bool
	// NamespaceWork is wire.ReadAnswer.NamespaceWork.
	NamespaceWork int64
	// NextExpiryNs is wire.ReadAnswer.NextExpiryNs.
	NextExpiryNs int64
}

// GetExecutedSequence returns the sequence number of the latest state. It is safe for concurrent use.
func (m *Machine) GetExecutedSequence() uint64 { return m.latest.Load().head.Sequence }

// Read evaluates a query in the state at sequence, or mvcc.Latest. The caller has verified the
// reader's certificate; Read checks revocations and grants. A malformed query is an Answer with
// CODE_INVALID, not an error.
func (m *Machine) Read(reader *membership.Identity, query *wire.Query, sequence uint64) (Answer, error) {
	return m.AnswerQuery(reader, query, sequence, ReadOptions{IncludesResult: true})
}

// ReadDigest is Read without Answer.Result. It does not allocate for a get or a data key status.
func (m *Machine) ReadDigest(reader *membership.Identity, query *wire.Query, sequence uint64) (Answer, error) {
	return m.AnswerQuery(reader, query, sequence, ReadOptions{})
}

// ReadOptions select how a query is evaluated.
type ReadOptions struct {
	IncludesResult bool
	// FailsOnCacheMiss lets the query return mvcc.ErrNotCached instead of waiting for the disk. A scan still waits.
	FailsOnCacheMiss bool
}

// AnswerQuery is Read or ReadDigest.
func (m *Machine) AnswerQuery(reader *membership.Identity, query *wire.Query, sequence uint64, options ReadOptions) (Answer, error) {
	if query.GetPoint() != nil {
		return m.answerAtPoint(reader, query, sequence, options)
	}
	return m.answerInState(reader, query, sequence, nil, options)
}

// answerInState fails with errAccessEnded if later, which may be nil, denies what the state at sequence allows.
func (m *Machine) answerInState(reader *membership.Identity, query *wire.Query, sequence uint64, later *recordReader, options ReadOptions) (Answer, error) {
	var owner mvcc.PinOwner
	isPinned := query.UsesPin()
	if isPinned {
		owner = mvcc.PinOwner{Company: reader.Member, ID: reader.ID}
	}
	state, err := m.acquirePinnedView(owner, sequence)
	if err != nil {
		return Answer{}, err
	}
	defer state.release()
	state.evaluator.reader, state.evaluator.later = reader, later
	var answer Answer
	err = m.answerInView(state, query, options, nil, &answer)
	if err == nil && isPinned && !answer.IsReaderRevoked {
		m.database.Pin(owner, state.view.Sequence)
	}
	return answer, err
}

// answerInView fills answer, which is empty. The evaluator of state has only its readers set. Answer.Result is in
// resultBuffer if it fits.
func (m *Machine) answerInView(
	state *stateView, query *wire.Query, options ReadOptions, resultBuffer []byte, answer *Answer,
) error {
	state.view.FailsOnCacheMiss = options.FailsOnCacheMiss
	head, evaluator := &state.latest.head, &state.evaluator
	if state.view.Sequence > head.Sequence {
		return fmt.Errorf("%w: a snapshot is being installed", mvcc.ErrHistoryUnavailable)
	}
	evaluator.recordReader, evaluator.view, evaluator.genesis = &state.recordReader, &state.view, m.genesis
	evaluator.changeCache, evaluator.latest = &m.changeCache, state.latest
	answer.Epoch, answer.ExecutedSequence = head.Epoch, head.Sequence
	get := query.GetGet()
	isCacheable := get != nil && get.Version == 0
	evaluator.needsOnlyDigest = isCacheable && !options.IncludesResult
	if !evaluator.needsOnlyDigest || !evaluator.lookUpDigest(get.Key, &answer.ResultDigest) {
		result := evaluator.evaluateQuery(query)
		if !options.IncludesResult {
			resultBuffer = state.resultBuffer[:]
		}
		if state.err == nil {
			evaluator.encodeResult(query, result, resultBuffer, answer)
		}
		if !options.IncludesResult {
			answer.Result = nil
		}
	}
	answer.LastChange, answer.NextExpiryNs = evaluator.lastChange, evaluator.nextExpiryNs
	answer.EvaluatedBytes = max(answer.EvaluatedBytes, evaluator.loadedValueBytes)
	answer.NamespaceWork, answer.IsReaderRevoked = evaluator.getNamespaceWork(), evaluator.isReaderRevoked
	return state.err
}

// encodeResult sets the fields of answer that derive from result. Answer.Result is in buffer if it fits.
func (q *queryEvaluator) encodeResult(query *wire.Query, result *wire.QueryResult, buffer []byte, answer *Answer) {
	answer.Rejections, answer.EvaluatedBytes = listRejections(query, result), result.SizeVT()
	if answer.EvaluatedBytes > len(buffer) {
		buffer = make([]byte, answer.EvaluatedBytes)
	}
	answer.Result = buffer[:answer.EvaluatedBytes]
	wire.EncodeInto(answer.Result, result)
	get := query.GetGet()
	// A version that will expire changes without a write.
	if get == nil || get.Version != 0 || result.Code != wire.Code_CODE_OK || result.Value.Version.DeletionTimeNs != 0 {
		answer.ResultDigest = operation.ComputeResultDigest(answer.Result)
		return
	}
	entry, isCached := q.latest.digests.findDigest(get.Key, q.view.Sequence)
	if !isCached {
		entry = keyDigest{digest: q.blobDigest, changeSequence: result.Value.ChangeSequence}
		if !q.hasBlobDigest {
			entry.digest = operation.ComputeResultDigest(answer.Result)
		}
		q.latest.digests.addDigest(get.Key, q.view.Sequence, entry)
	}
	answer.ResultDigest = entry.digest
}

// queryEvaluator answers one query, and collects the last change of all that it looks at.
type queryEvaluator struct {
	queryContext
	// These spare the most frequent queries an allocation. evaluateQuery empties them.
	result wire.QueryResult
	value  wire.KeyValue
}

// queryContext is the part of a queryEvaluator that is reset for every query.
type queryContext struct {
	*recordReader
	// later is set for a query with a point: the state in which it was asked.
	later   *recordReader
	genesis *membership.Genesis
	view    *mvcc.View
	latest  *publishedState
	reader  *membership.Identity
	// session is nil, or the Reader of reader.
	session         *Reader
	changeCache     *changeCache
	lastChange      uint64
	nextExpiryNs    int64
	isReaderRevoked bool
	// needsOnlyDigest is set for a get of the current version without its result. With hasBlobDigest, that result lacks
	// its ciphertext, and blobDigest is the digest of the whole.
	needsOnlyDigest, hasBlobDigest bool
	blobDigest                     wire.Digest
	// loadedValueBytes counts what a result may not show: the values of a multi-get, and scanned change records.
	loadedValueBytes int
	// headRecord is loaded on first use; most queries do not need it.
	headRecord *wire.HeadRecord
}

func (q *queryEvaluator) observeChange(sequence uint64) { q.lastChange = max(q.lastChange, sequence) }

// observeExpiry notes that the answer can change at expiryNs, unless that is 0.
func (q *queryEvaluator) observeExpiry(expiryNs int64) {
	q.nextExpiryNs = selectEarlierExpiry(q.nextExpiryNs, expiryNs)
}

// observeScopes notes that the answer depends on the whole records of chain.
func (q *queryEvaluator) observeScopes(chain *scopeChain) {
	q.observeChange(chain.getChangeSequence())
	q.observeExpiry(chain.getNextExpiry())
}

func (q *queryEvaluator) getHeadRecord() *wire.HeadRecord {
	if q.view.Sequence == q.latest.head.Sequence {
		return q.latest.record
	}
	if q.headRecord == nil {
		q.headRecord = q.loadHead()
	}
	return q.headRecord
}

func (q *queryEvaluator) authorizeReader(parse nameParser, name string, required permission) (operation.Key, accessDecision) {
	return q.authorizeSubject(q.reader, parse, name, required)
}

func (q *queryEvaluator) authorizeSubject(subject *membership.Identity, parse nameParser, name string, required permission) (parsed operation.Key, access accessDecision) {
	parsed, access = q.authorizeName(subject, parse, name, required)
	q.observeChange(access.lastChange)
	if access.hasExpiringGrants {
		q.observeExpiry(access.expiryNs)
		q.observeChange(q.getHeadRecord().RewindSequence)
	}
	if access.code == wire.Code_CODE_OK && q.later != nil && q.later.authorizeAccess(subject, parsed, name, required).code != wire.Code_CODE_OK {
		q.setError(errAccessEnded)
	}
	return parsed, access
}

// authorizeScope decides on the data keys of scope, or of the innermost scope of key if that is not empty.
func (q *queryEvaluator) authorizeScope(subject *membership.Identity, scope, key string, required permission) accessDecision {
	if key != "" {
		_, access := q.authorizeSubject(subject, operation.ParseKey, key, required)
		return access
	}
	_, access := q.authorizeSubject(subject, operation.ParseScope, scope, required)
	access.requireScope(scope)
	q.observeChange(access.lastChange)
	return access
}

func (q *queryEvaluator) isRevoked(identity *membership.Identity) bool {
	sequence := q.findSessionRevocation(identity)
	q.observeChange(sequence)
	if q.genesis != nil && q.genesis.Restore != nil && identity.Member < q.members.GetMemberCount() {
		// A confirmation admits identities again.
		q.observeChange(q.loadCompany(q.getCompanyName(identity.Member)).GetRestoredTrust().GetChangeSequence())
	}
	if sequence == 0 && q.later != nil && q.later.findRevocation(identity) != 0 {
		q.setError(errAccessEnded)
	}
	return sequence != 0
}

func (q *queryEvaluator) evaluateQuery(query *wire.Query) *wire.QueryResult {
	q.result, q.value = wire.QueryResult{}, wire.KeyValue{}
	if q.isReaderRevoked = q.isRevoked(q.reader); q.isReaderRevoked {
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_ADMITTED}
	}
	switch kind := query.GetKind().(type) {
	case *wire.Query_Get:
		q.readValue(kind.Get, &q.value)
		q.result.Code, q.result.Value = q.value.Code, &q.value
		return &q.result
	case *wire.Query_MultiGet:
		return q.readValues(kind.MultiGet)
	case *wire.Query_Metadata:
		return q.readMetadata(kind.Metadata)
	case *wire.Query_List:
		return q.listKeys(kind.List)
	case *wire.Query_Changes:
		return q.readChanges(kind.Changes)
	case *wire.Query_DataKeyStatus:
		return q.readDataKeyStatus(kind.DataKeyStatus)
	case *wire.Query_Namespace:
		return q.readNamespace(kind.Namespace)
	case *wire.Query_NamespaceList:
		return q.listNamespaces(kind.NamespaceList)
	case *wire.Query_Commitments:
		return q.readCommitments(kind.Commitments)
	case *wire.Query_DataKeyList:
		return q.listDataKeys(kind.DataKeyList)
	case *wire.Query_WrapDigests:
		return q.readWrapDigests(kind.WrapDigests)
	case *wire.Query_Wraps:
		return q.readWraps(kind.Wraps)
	case *wire.Query_Admission:
		return q.readAdmission(kind.Admission)
	case *wire.Query_Epoch:
		return q.readEpoch(kind.Epoch)
	case *wire.Query_Head:
		return q.readHead()
	case *wire.Query_Membership:
		return q.readMembership()
	case *wire.Query_WrappingKeys:
		return q.readWrappingKeys(kind.WrappingKeys)
	case *wire.Query_Quota:
		return q.readQuota()
	case *wire.Query_GrantList:
		return q.listGrants(kind.GrantList)
	case *wire.Query_Permissions:
		return q.readPermissions(kind.Permissions)
	case *wire.Query_HoldList:
		return q.listHolds(kind.HoldList)
	case *wire.Query_WorkloadList:
		return q.listWorkloads(kind.WorkloadList)
	case *wire.Query_Escrow:
		return q.readEscrow(kind.Escrow)
	case *wire.Query_Audit:
		return q.readAuditAnchor(kind.Audit)
	default:
		return &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	}
}

// applyExpiry hides a version from the first block whose time has reached its expiry. Only a block
// that moves log time backward undoes that, so no other is a last change.
func (q *queryEvaluator) applyExpiry(version *wire.VersionRecord) {
	if hasPendingExpiry(version) {
		if expiryNs := version.Metadata.DeletionTimeNs; !applyExpiry(version, q.getHeadRecord().TimeNs) {
			q.observeExpiry(expiryNs)
		}
		q.observeChange(q.getHeadRecord().RewindSequence)
	}
}

// loadReadableKey returns the key's record with CODE_OK, its tombstone if any with CODE_NOT_FOUND,
// or the reason for refusing the reader.
func (q *queryEvaluator) loadReadableKey(name string, required permission) (*wire.KeyRecord, wire.Code) {
	parsed, access := q.authorizeReader(operation.ParseKey, name, required)
	if access.code != wire.Code_CODE_OK {
		return nil, access.code
	}
	record, isStored := q.loadKeyRecord(name)
	if !isStored {
		q.observeChange(q.loadPurgeBucket(parsed).GetSequence())
		return nil, wire.Code_CODE_NOT_FOUND
	}
	q.observeChange(record.ChangeSequence)
	if record.IsTombstone {
		return record, wire.Code_CODE_NOT_FOUND
	}
	return record, wire.Code_CODE_OK
}

func setChangePosition(value *wire.KeyValue, record *wire.KeyRecord) {
	value.ChangeSequence, value.ChangeIndex = record.GetChangeSequence(), record.GetChangeIndex()
}

func setVersionMetadata(value *wire.KeyValue, record *wire.KeyRecord, version *wire.VersionRecord) {
	value.Version, value.CurrentVersion = version.GetMetadata(), getCurrentVersion(record)
	value.BaseVersion = operation.GetBaseVersion(value.Version.GetVersion(), record.BaseVersion, record.LastOffsetVersion)
	value.CustomMetadata = record.CustomMetadata
}

// readValue fills value, which is empty. A change of its result needs a new keySummaryVersion.
func (q *queryEvaluator) readValue(query *wire.GetQuery, value *wire.KeyValue) {
	record, code := q.loadReadableKey(query.GetKey(), permissionRead)
	value.Code = code
	setChangePosition(value, record)
	if code != wire.Code_CODE_OK {
		return
	}
	version := q.loadVersion(query.Key, record, query.Version)
	q.applyExpiry(version)
	setVersionMetadata(value, record, version)
	switch {
	case !hasValue(version) && !q.canReadDeleted(query, version):
		value.Code = wire.Code_CODE_NOT_FOUND
	case (version != record.Current || !hasValue(version)) && !q.canObtainDataKey(query.Key, version):
		value.Code = wire.Code_CODE_DENIED
	case version.HasBlob:
		value.Ciphertext = q.loadBlob(query.Key, record, version)
	default:
		value.Ciphertext = version.Ciphertext
	}
}

// loadBlob returns the ciphertext of version, or nil if it has set hasBlobDigest instead.
func (q *queryEvaluator) loadBlob(name string, record *wire.KeyRecord, version *wire.VersionRecord) []byte {
	key := q.scratch.buildNumberedKey(tableBlob, name, version.Metadata.Version)
	if q.needsOnlyDigest && version.Metadata.DeletionTimeNs == 0 {
		if q.blobDigest, q.hasBlobDigest = q.findBlobDigest(key, record); q.hasBlobDigest {
			return nil
		}
	}
	ciphertext := q.getScratchBytes(key)
	if ciphertext == nil {
		q.reportMissingRecord(key)
	}
	return ciphertext
}

// canReadDeleted reports whether query asks for version, which has no value, and the reader could undelete it.
func (q *queryEvaluator) canReadDeleted(query *wire.GetQuery, version *wire.VersionRecord) bool {
	if !query.IncludesDeleted || query.Version == 0 || version == nil || version.Metadata.IsDestroyed {
		return false
	}
	if !q.rules.Has(rules.DeletedValueReads) {
		return false
	}
	q.observeChange(q.loadMembership().GetChangeSequence()) // The switch changes the result, but not the key.
	_, access := q.authorizeReader(operation.ParseKey, query.Key, permissionWrite)
	return access.code == wire.Code_CODE_OK
}

// canObtainDataKey is false if an earlier or deleted version of key is under the data key of a scope outside the
// reader's grants (S6). Its host may have that key from another session.
func (q *queryEvaluator) canObtainDataKey(key string, version *wire.VersionRecord) bool {
	_, access := q.authorizeReader(operation.ParseKey, key, permissionRead)
	if version.Metadata.ScopeLength < access.chain.getScopeLength() {
		q.observeScopes(&access.chain)
	}
	return version.Metadata.ScopeLength >= access.minScopeLength
}

func (q *queryEvaluator) readValues(query *wire.MultiGetQuery) *wire.QueryResult {
	const maxFramingBytes = 8 // A field's tag and length.
	if len(query.GetGets()) == 0 {
		return &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	}
	if len(query.Gets) > wire.MaxMultiGetCount {
		return &wire.QueryResult{Code: wire.Code_CODE_LIMIT_EXCEEDED}
	}
	result, byteCount := &wire.QueryResult{Code: wire.Code_CODE_OK}, maxFramingBytes
	for _, get := range query.Gets {
		value := &wire.KeyValue{}
		q.readValue(get, value)
		q.loadedValueBytes += len(value.Ciphertext)
		if byteCount += value.SizeVT() + maxFramingBytes; byteCount > wire.MaxQueryResultBytes || q.hasTooManyNamespaces() {
			return &wire.QueryResult{Code: wire.Code_CODE_LIMIT_EXCEEDED}
		}
		result.Values = append(result.Values, value)
	}
	return result
}

func (q *queryEvaluator) readMetadata(query *wire.MetadataQuery) *wire.QueryResult {
	record, code := q.loadReadableKey(query.GetKey(), permissionNames)
	if code != wire.Code_CODE_OK {
		return &wire.QueryResult{Code: code}
	}
	metadata := &wire.KeyMetadata{
		CurrentVersion:       getCurrentVersion(record),
		OldestVersion:        record.OldestVersion,
		BaseVersion:          record.BaseVersion,
		LastOffsetVersion:    record.LastOffsetVersion,
		CreatedAtNs:          record.CreatedAtNs,
		UpdatedAtNs:          record.UpdatedAtNs,
		MaxVersions:          record.MaxVersions,
		CasRequired:          record.CasRequired,
		DeleteVersionAfterNs: record.DeleteVersionAfterNs,
		CustomMetadata:       record.CustomMetadata,
		ImportId:             record.MetadataImportId,
	}
	for number := max(record.OldestVersion, 1); number <= metadata.CurrentVersion; number = getNextVersion(record, number) {
		version := q.loadVersion(query.Key, record, number)
		hadValue := hasValue(version)
		q.applyExpiry(version)
		if expiryNs := getDeletedVersionExpiry(version, hadValue); expiryNs != 0 {
			expiry := &wire.KeyMetadata_Expiry{Version: number, TimeNs: expiryNs}
			metadata.DeletedVersionExpiries = append(metadata.DeletedVersionExpiries, expiry)
		}
		metadata.Versions = append(metadata.Versions, version.GetMetadata())
	}
	return &wire.QueryResult{Code: wire.Code_CODE_OK, Metadata: metadata}
}

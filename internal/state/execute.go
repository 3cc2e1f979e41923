package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	transactionDomain wire.Domain = "transaction"
	commandDomain     wire.Domain = "membership-command"

	// A block that writes more than maxWriteAmplification times its size brings the next checkpoint
	// forward, because memory holds every write until then.
	maxWriteAmplification = 4
	// maxCheckpointInterval, in log time, lets purged data leave the disks of an idle cluster.
	maxCheckpointInterval = 2 * time.Minute

	typicalResultBytes     = 24
	typicalAuditEntryBytes = 160
)

// ErrUnexpectedBlock reports a block that is not the head's child in the head's epoch.
var ErrUnexpectedBlock = errors.New("block does not follow the last executed block")

// Execution is the outcome of one block.
type Execution struct {
	Head Head
	// Results holds one encoded wire.Result per write.
	Results [][]byte
	// Checkpoint is nil unless the block is a checkpoint.
	Checkpoint *mvcc.PendingCheckpoint
	// CheckpointRequesters lists the members whose operators requested that checkpoint.
	CheckpointRequesters []int
	// HasAdmissionChanged reports that a certificate or an identity was revoked.
	HasAdmissionChanged bool
	// ChangedKeys lists the block's entries in the change log, for hints to watchers (R6).
	ChangedKeys []ChangedKey
	// AccessScopes lists the namespaces whose readers the block may have changed. It may include AllNamespaces, and
	// the SPIFFE IDs that the block may have revoked.
	AccessScopes []string
	// AuditBatches holds the entries that the block appended to audit chains.
	AuditBatches []audit.Batch
	// DeniedWrites is for the replica's read log, and is no part of the state.
	DeniedWrites []audit.DeniedWrite
}

// executor holds the working state of one block.
type executor struct {
	recordReader
	*derivedState
	*executionMemory
	digests    *digestCache
	writes     *meteredBatch
	chains     *membership.ChainCache
	genesis    *membership.Genesis
	parameters *wire.Parameters
	// versionFloor is below every new version number (C5).
	versionFloor uint64
	epoch        *membership.Epoch
	// head already has the sequence number and time of the block.
	head *wire.HeadRecord
	// keys becomes the next epoch's keys. Its entries are replaced, never modified.
	keys []*wire.MemberKeys

	latestDeadline       int64
	hasAdmissionChanged  bool
	accessScopes         []string
	accounts             []*companyAccount
	auditChains          []*auditChain
	deniedWrites         []audit.DeniedWrite
	expectedChainLength  int
	checkpointRequesters []int
	// These outlive the block, by different times.
	resultBytes, auditBytes sharedBuffer

	// These describe the current request.
	signer       *membership.Identity
	requestIndex uint32
	transactionState
}

// executionMemory is the part of an executor whose memory the next block reuses.
type executionMemory struct {
	ownScratch scratch
	openedKey  mutableKey
	singlePut  singlePut
	prefetcher mvcc.Prefetcher
	// These describe the current group of requests. A nil signer has no ID.
	prefetchedSigners [mvcc.MaxPrefetchCount]*membership.Identity
	prefetchedIDs     [mvcc.MaxPrefetchCount]outcomeID
	changeLogMemory
	dataKeyUses []dataKeyUse
	// outcomeRecord holds the outcomes that are not saved yet.
	outcomeRecord                   []byte
	outcomeKeys, removedOutcomeKeys [][]byte
	// These describe the current request.
	result           wire.Result
	operationResults []*wire.OperationResult
	auditEntry       wire.AuditEntry
	auditAnchor      wire.AuditAnchor
}

func (m *executionMemory) reset() {
	m.ownScratch.reset()
	m.singlePut, m.dataKeyUses = singlePut{}, resetSlice(m.dataKeyUses)
	m.openedKey, m.changes, m.outcomeRecord = mutableKey{}, resetSlice(m.changes), m.outcomeRecord[:0]
	m.changedNamespaces = resetSlice(m.changedNamespaces)
	m.outcomeKeys, m.removedOutcomeKeys = resetSlice(m.outcomeKeys), resetSlice(m.removedOutcomeKeys)
}

// resetSlice also drops the references of the elements.
func resetSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

// newExecutor selects rules revision 1, so that a genesis and a restore keep the digests of that release.
func (m *Machine) newExecutor(epoch *membership.Epoch, chains *membership.ChainCache, cache *accessCache, head *wire.HeadRecord) *executor {
	m.memory.reset()
	writes := &meteredBatch{batch: m.database.Begin()}
	return &executor{
		recordReader: recordReader{
			isExecuting: true,
			source:      writes, members: epoch.MemberList, cache: cache, scopeWrites: &m.scopeWrites,
			namespaces: &namespaceMemo{}, scratch: &m.memory.ownScratch, rules: rules.Revision1,
		},
		executionMemory: &m.memory,
		writes:          writes,
		chains:          chains,
		genesis:         m.genesis,
		parameters:      m.genesis.Message.Parameters,
		versionFloor:    m.genesis.Restore.GetNumberFloor(),
		epoch:           epoch,
		head:            head,
		keys:            append([]*wire.MemberKeys(nil), epoch.Keys...),
	}
}

// Execute applies the next block. Any error but ErrUnexpectedBlock and rules.ErrUnsupported is
// a storage failure.
func (m *Machine) Execute(block *operation.Block) (*Execution, error) {
	parent := m.latest.Load()
	if head := parent.head; block.Sequence != head.Sequence+1 || block.Parent != head.Digest || !block.IsExecutableIn(head.Epoch.Number) {
		return nil, fmt.Errorf("%w: sequence=%d epoch=%d parent=%s, expected sequence=%d epoch=%d parent=%s",
			ErrUnexpectedBlock, block.Sequence, block.Epoch, block.Parent, head.Sequence+1, head.Epoch.Number, head.Digest)
	}
	if err := parent.head.Rules.CheckSupport(); err != nil {
		return nil, err
	}
	record := parent.record.CloneVT()
	record.Sequence, record.BlockEpoch, record.BlockDigest = block.Sequence, parent.head.Epoch.Number, bytes.Clone(block.Digest[:])
	e := m.newExecutor(parent.head.Epoch, parent.chains, parent.cache, record)
	e.rules, e.nextSequence = block.Rules, block.Sequence
	e.derivedState, e.digests = parent.derivedState, growDigestCache(parent.digests, m.database, block.Sequence)
	e.writes.dataKeys, e.writes.sequence = &e.dataKeys, block.Sequence

	writeCount := block.GetWriteCount()
	e.resultBytes.nextBytes, e.auditBytes.nextBytes = writeCount*typicalResultBytes, writeCount*typicalAuditEntryBytes
	e.expectedChainLength = 3 * writeCount / len(e.members.Members) // Most entries are in two chains.

	e.advanceLogTime(block.BlockHeader)
	e.logTimeNs = record.TimeNs
	e.upgradeRecords()
	e.reverseExpiries()
	e.fireTimers()
	e.removeDiscardedVersions(time.Duration(record.TimeNs - parent.record.TimeNs))
	e.countEarlierValues(time.Duration(record.TimeNs - parent.record.TimeNs))
	e.indexEarlierGrants()
	results := e.executeWrites(block)
	e.saveDataKeyUses()
	e.saveChanges()
	e.saveAccounts()
	auditBatches := e.saveAuditChains()
	e.saveOutcomes()
	epoch := e.buildNextEpoch(block.Digest)
	isCheckpoint := e.countTowardCheckpoint(len(block.Encoded), parent.head.Time)
	e.saveRecord(buildHeadKey(), record)
	if isCheckpoint {
		e.setError(m.pruneChangeIndex(e.changeIndex))
	}
	if e.err != nil {
		e.signers.removeAll()
		return nil, fmt.Errorf("execute block %d: %w", block.Sequence, e.err)
	}

	head, rulesSequence := buildHead(record, block.Digest, epoch), parent.rulesSequence
	if head.Rules != parent.head.Rules {
		// The caches hold results of queries under the previous rules.
		rulesSequence, e.hasAdmissionChanged = head.Sequence, true
		e.invalidateAllAccess()
		e.digests = growDigestCache(nil, m.database, head.Sequence)
	}
	e.changeIndex.addBlock(head.Sequence, e.changedNamespaces, e.changes)
	m.commitMutex.Lock()
	e.writes.batch.Commit(head.Sequence, head.Time)
	m.latest.Store(&publishedState{
		head: head, record: record, version: m.database.GetLatestVersion(), cache: e.cache, chains: e.chains,
		digests: e.digests, rulesSequence: rulesSequence, derivedState: e.derivedState,
	})
	m.commitMutex.Unlock()
	for _, key := range e.removedOutcomeKeys {
		e.outcomes.removeRecord(getOutcomeNumber(key))
	}

	execution := &Execution{Head: head, Results: results, HasAdmissionChanged: e.hasAdmissionChanged, ChangedKeys: e.getChangedKeys()}
	execution.DeniedWrites = e.deniedWrites
	execution.AuditBatches, execution.AccessScopes = auditBatches, slices.Compact(e.accessScopes)
	if isCheckpoint {
		execution.Checkpoint, execution.CheckpointRequesters = m.database.Freeze(), e.checkpointRequesters
	}
	return execution, nil
}

func (e *executor) countTowardCheckpoint(blockBytes int, parentTimeNs int64) (isCheckpoint bool) {
	e.head.BlocksSinceCheckpoint++
	e.head.BytesSinceCheckpoint += uint64(max(blockBytes, e.writes.batch.GetByteCount()/maxWriteAmplification))
	isDue := e.head.BlocksSinceCheckpoint >= e.parameters.CheckpointIntervalBlocks || e.head.BytesSinceCheckpoint >= e.parameters.CheckpointIntervalBytes
	if e.rules.Has(rules.ErasureCheckpoints) && parentTimeNs != 0 && e.head.TimeNs/int64(maxCheckpointInterval) != parentTimeNs/int64(maxCheckpointInterval) {
		isDue = true
	}
	if !isDue && len(e.checkpointRequesters) == 0 {
		return false
	}
	e.head.BlocksSinceCheckpoint, e.head.BytesSinceCheckpoint = 0, 0
	return true
}

// executeWrites returns the encoded result of each write of the block.
func (e *executor) executeWrites(block *operation.Block) [][]byte {
	bodies := make([]*wire.RequestBody, 0, block.GetWriteCount())
	for _, request := range block.Requests {
		for _, write := range request.Writes {
			bodies = append(bodies, write.Body)
		}
	}
	results := make([][]byte, 0, len(bodies))
	for group := range slices.Chunk(bodies, mvcc.MaxPrefetchCount) {
		if len(group) > 1 {
			e.prefetchKeys(group)
		}
		e.prefetchOutcomes(group)
		for _, body := range group {
			e.requestIndex = uint32(len(results))
			results = append(results, e.executeRequest(body))
		}
	}
	return results
}

// executeRequest follows the order of W2 and returns the encoded result.
func (e *executor) executeRequest(body *wire.RequestBody) []byte {
	signer, err := e.admitSigner(e.getChainVerifier(), body, e.loadAndCacheSigner(body.SignerKey), e.getTime())
	if err != nil {
		return encodeUnrecorded(wire.Code_CODE_NOT_ADMITTED)
	}
	id, digest := e.getOutcomeID(signer, body), computeOperationsDigest(body)
	if outcome := e.findOutcome(e.outcomes, id, e.outcomeRecord); outcome != nil {
		if outcome.getOperationsDigest() != digest {
			return encodeUnrecorded(wire.Code_CODE_REQUEST_NUMBER_REUSED)
		}
		return bytes.Clone(outcome.getResult())
	}
	switch {
	case signer.isUsedSigningKey:
		return encodeUnrecorded(wire.Code_CODE_NOT_ADMITTED)
	case e.isPastDeadline(body, signer):
		return encodeUnrecorded(wire.Code_CODE_PAST_DEADLINE)
	// An admitting replica allows one skew, and its clock may be another ahead of log time.
	case isDeadlineTooFar(body, e.head.TimeNs, 2*e.parameters.MaxClockSkewNs):
		return encodeUnrecorded(wire.Code_CODE_INVALID)
	}
	signer.Identity = e.convertToBlockRules(signer.Identity)
	e.signer = signer.Identity
	if signer.shouldBeSaved {
		e.saveSigner(signer.Identity)
		e.registerIdentity(signer.Identity)
	}
	var result *wire.Result
	if len(body.MembershipCommand) > 0 {
		result = e.executeCommand(body)
		e.auditCommand(body.MembershipCommand, result)
	} else {
		result = e.executeTransaction(body.Transaction)
	}
	if result.Code == wire.Code_CODE_DENIED {
		e.addDeniedWrite(body, int(result.FailedOperationIndex))
	}
	if len(body.MembershipCommand) == 0 && result.Code != wire.Code_CODE_OK && !e.chargeRefusedWrite() {
		return encodeUnrecorded(wire.Code_CODE_RATE_LIMITED)
	}
	result.IsRecorded, result.Sequence, result.Index = true, e.head.Sequence, e.requestIndex
	encoded := e.resultBytes.encodeRecord(result)
	e.addOutcome(id, digest, encoded, body.DeadlineNs)
	return encoded
}

func encodeUnrecorded(code wire.Code) []byte { return wire.Encode(&wire.Result{Code: code}) }

func computeOperationsDigest(body *wire.RequestBody) wire.Digest {
	if len(body.MembershipCommand) > 0 {
		return wire.ComputeDigest(commandDomain, body.MembershipCommand)
	}
	return wire.ComputeDigest(transactionDomain, body.Transaction)
}

func (e *executor) getTime() time.Time { return time.Unix(0, e.head.TimeNs) }

func (e *executor) saveRecord(key []byte, record wire.Encodable) { e.writes.setRecord(key, record) }

// saveAccessRecord must write every record that the access cache holds. The earlier cache stays valid for
// the readers of earlier states, and for a transaction that is rolled back.
func (e *executor) saveAccessRecord(key []byte, record wire.Encodable) {
	e.saveRecord(key, record)
	e.writes.workCount += accessRecordWork
	e.invalidateAccessRecord(key)
}

// invalidateAccessRecord follows the write or the deletion of a record that the access cache holds.
func (e *executor) invalidateAccessRecord(key []byte) {
	switch key[0] {
	case tableSigningKey, tableMembership: // No reader's access depends on these.
		previous := e.cache
		e.cache = newAccessCache(e.head.Sequence)
		e.cache.inheritAccess(previous)
	case tableNamespace:
		e.scopeWrites.getSlot(string(key[1:])).Store(e.nextSequence)
		scope, _ := operation.ParseAnyName(string(key[1:])) // The operation that created the scope validated it.
		e.accessScopes = append(e.accessScopes, scope.Namespace)
	default:
		e.invalidateAllAccess()
	}
}

// invalidateAllAccess follows a change that may concern any reader and any scope.
func (e *executor) invalidateAllAccess() {
	e.cache, e.accessScopes = newAccessCache(e.head.Sequence), append(e.accessScopes, AllNamespaces)
}

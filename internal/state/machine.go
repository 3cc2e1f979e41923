// Package state is Heptad's replicated state machine: keys, namespaces, request outcomes and
// membership. Execution depends on the blocks alone, and no request can make it fail.
// docs/guide/data-model.md describes the records.
package state

import (
	"bytes"
	"crypto/fips140"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Errors of Open and GetEpoch.
var (
	ErrWrongCluster = errors.New("the stored state belongs to another cluster")
	ErrUnknownEpoch = errors.New("epoch has not started")
)

// Head describes the last executed block.
type Head struct {
	Sequence uint64
	Digest   wire.Digest
	Time     int64
	// BlockEpoch is the epoch of that block, and Epoch that of the next.
	BlockEpoch uint64
	Epoch      *membership.Epoch
	// Rules is the revision of the next block, and of queries.
	Rules rules.Revision
}

func buildHead(record *wire.HeadRecord, digest wire.Digest, epoch *membership.Epoch) Head {
	return Head{
		Sequence: record.Sequence, Digest: digest, Time: record.TimeNs, BlockEpoch: record.BlockEpoch, Epoch: epoch,
		Rules: getNextRules(record),
	}
}

// Machine executes blocks and answers queries. One goroutine calls Execute and FinishRestore; all
// other methods are safe for concurrent use.
type Machine struct {
	database *mvcc.Database
	genesis  *membership.Genesis
	// commitMutex makes a commit and the replacement of latest one step for readers.
	commitMutex sync.RWMutex
	latest      atomic.Pointer[publishedState]
	changeCache changeCache
	scopeWrites scopeWrites
	// memory belongs to the goroutine that calls Execute.
	memory executionMemory
}

// derivedState is computed from the records. Execution keeps it up to date, and a restore replaces it.
type derivedState struct {
	signers     *signerCache
	outcomes    *outcomeIndex
	changeIndex *changeIndex
	dataKeys    dataKeyCache
}

type publishedState struct {
	head    Head
	record  *wire.HeadRecord
	version mvcc.Version
	cache   *accessCache
	// chains verifies against the member list of head.Epoch.
	chains  *membership.ChainCache
	digests *digestCache
	// Every state from rulesSequence through head has head.Rules.
	rulesSequence uint64
	*derivedState
}

// Open returns the machine at the last durable checkpoint of store, or at genesis if there is none.
func Open(store mvcc.Store, genesis *membership.Genesis) (*Machine, error) {
	if fips140.Enforced() {
		return nil, errors.New("GODEBUG=fips140=only disables X25519, so this process would execute blocks differently from the other replicas")
	}
	database, err := mvcc.Open(store)
	if err != nil {
		return nil, err
	}
	database.FindMove, database.Summarize = findVersionMove, appendKeySummary
	machine := &Machine{database: database, genesis: genesis}
	if database.GetSequence() == 0 {
		if err := machine.commitGenesis(); err != nil {
			return nil, err
		}
	}
	if err := machine.loadLatestState(); err != nil {
		database.Close()
		return nil, err
	}
	return machine, nil
}

// GetDatabase returns the database that holds the records.
func (m *Machine) GetDatabase() *mvcc.Database { return m.database }

// GetHead returns the last executed block.
func (m *Machine) GetHead() Head { return m.latest.Load().head }

// FinishRestore replaces the state with a complete snapshot of a later sequence number.
func (m *Machine) FinishRestore(restore *mvcc.Restore) (*mvcc.Snapshot, error) {
	snapshot, err := restore.Finish()
	if err != nil {
		return nil, err
	}
	if err := m.loadLatestState(); err != nil {
		snapshot.Release()
		return nil, err
	}
	return snapshot, nil
}

func (m *Machine) loadLatestState() error {
	view, err := m.database.Acquire(mvcc.Latest)
	if err != nil {
		return err
	}
	defer view.Release()
	records := &recordReader{rules: rules.Current, source: view}
	record := records.loadHead()
	switch {
	case records.err != nil:
		return records.err
	case record.FormatVersion != wire.FormatVersion:
		return fmt.Errorf("state: %w: got %d, expected %d", wire.ErrFormatVersion, record.FormatVersion, wire.FormatVersion)
	case !bytes.Equal(record.ClusterId, m.genesis.ClusterID[:]):
		return fmt.Errorf("%w: cluster_id=%x, expected %s", ErrWrongCluster, record.ClusterId, m.genesis.ClusterID)
	}
	if err := getNextRules(record).CheckSupport(); err != nil {
		return err
	}
	digest, digestErr := wire.ParseDigest(record.BlockDigest)
	epoch, epochErr := m.loadEpoch(records, record.NextEpoch)
	outcomes := records.loadOutcomeIndex(record.OutcomeRecordCount)
	if records.err != nil {
		return records.err
	}
	if err := errors.Join(digestErr, epochErr); err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptState, err)
	}
	m.latest.Store(&publishedState{
		chains:        epoch.NewChainCache(chainCacheSize),
		head:          buildHead(record, digest, epoch),
		rulesSequence: record.Sequence,
		digests:       growDigestCache(nil, m.database, record.Sequence),
		derivedState:  &derivedState{signers: &signerCache{}, outcomes: outcomes, changeIndex: newChangeIndex(record.ChangeLogHorizon, record.Sequence)},
		record:        record,
		version:       m.database.GetLatestVersion(),
		cache:         newAccessCache(record.Sequence),
	})
	return nil
}

func (m *Machine) loadEpoch(records *recordReader, number uint64) (*membership.Epoch, error) {
	encoded := records.getBytes(buildEpochKey(number))
	if encoded == nil {
		return nil, fmt.Errorf("%w: number=%d", ErrUnknownEpoch, number)
	}
	members := m.genesis.Epoch.MemberList
	var message wire.Epoch
	if records.decodeRecord(buildEpochKey(number), encoded, &message) && !bytes.Equal(message.MemberListDigest, members.Digest[:]) {
		var err error
		if members, err = membership.DecodeMemberList(records.getBytes(buildKey(tableMemberList, message.MemberListDigest))); err != nil {
			return nil, err
		}
	}
	return membership.DecodeEpoch(encoded, m.genesis.ClusterID, members)
}

// GetEpoch returns the current or an earlier epoch.
func (m *Machine) GetEpoch(number uint64) (*membership.Epoch, error) {
	if epoch := m.GetHead().Epoch; epoch.Number == number {
		return epoch, nil
	}
	return readLatest(m, func(state *stateView) (*membership.Epoch, error) { return m.loadEpoch(&state.recordReader, number) })
}

// IsRotationRequested reports whether the member's company asked for fresh keys or has revoked a certificate
// of the present ones, a revocation waits for them, the present ones precede a revocation (M7), or the log does not
// show yet that the member has left the earlier member lists (M11).
func (m *Machine) IsRotationRequested(member int) (bool, error) {
	return readLatest(m, func(state *stateView) (bool, error) {
		members := state.loadMembership().GetMembers()
		if member >= len(members) {
			return false, nil // A candidate that has not executed its own addition yet.
		}
		head := state.latest.head
		isListUnlogged := head.Rules.Has(rules.ProtocolVersion3) && members[member].MemberListVersion < head.Epoch.Version
		return isListUnlogged || members[member].IsRotationRequested || members[member].HasDeferredRevocation ||
			state.hasRevokedSigningKey(member) || state.hasExposedKeys(member), nil
	})
}

func (s *stateView) hasRevokedSigningKey(member int) bool {
	keys := s.latest.head.Epoch.GetMemberKeys(member)
	return slices.ContainsFunc([][]byte{keys.ActiveKey, keys.StandbyKey}, func(publicKey []byte) bool {
		record := s.loadSigningKey(publicKey)
		chain, err := pki.ParseChain(record.GetChain())
		return err == nil && s.hasRevokedFingerprint(record.Company, chain.GetUnverifiedIdentity().Fingerprints)
	})
}

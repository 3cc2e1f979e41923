package proxy

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	pollInterval = 25 * time.Millisecond
	// keyDirectory is relative to a replica's data directory.
	keyDirectory = "current/keys"
)

// certifiedKey is a credential together with its private key, which TLS needs.
type certifiedKey struct {
	membership.Credential
	privateKey ed25519.PrivateKey
}

func newCertifiedKey(privateKey ed25519.PrivateKey, chain *wire.CertificateChain) *certifiedKey {
	return &certifiedKey{Credential: membership.Credential{Signer: signature.NewEd25519Signer(privateKey), Chain: chain}, privateKey: privateKey}
}

// keyStore copies every signing key before its replica erases it, and follows the epochs to know
// which keys are retired.
type keyStore struct {
	genesis   *membership.Genesis
	replicas  []*config.Replica
	operators []membership.Credential
	pool      *connpool.Pool

	copyMutex   sync.Mutex
	copiedPaths map[string]bool

	mutex  sync.Mutex
	keys   map[string]*certifiedKey // By public key.
	epochs []*membership.Epoch      // By number.
}

func startKeyStore(ctx context.Context, genesis *membership.Genesis, companies []Company) (*keyStore, error) {
	store := &keyStore{genesis: genesis, copiedPaths: map[string]bool{}, keys: map[string]*certifiedKey{}, epochs: []*membership.Epoch{genesis.Epoch}}
	for _, company := range companies {
		replica, err := config.LoadReplica(company.ReplicaConfigPath)
		if err != nil {
			return nil, err
		}
		for _, address := range replica.IssuerAddress {
			if err := checkLoopback(address); err != nil {
				return nil, err
			}
		}
		operator, err := config.LoadCredential(company.OperatorPath)
		if err != nil {
			return nil, err
		}
		store.replicas, store.operators = append(store.replicas, replica), append(store.operators, operator)
	}
	store.pool = connpool.NewPool(connpool.Config{ClusterID: genesis.ClusterID, Members: genesis.Epoch.MemberList})
	context.AfterFunc(ctx, store.pool.Close)
	store.copyKeys()
	go repeatUntilDone(ctx, pollInterval, store.copyKeys)
	return store, nil
}

func repeatUntilDone(ctx context.Context, interval time.Duration, runStep func()) {
	for ctx.Err() == nil {
		runStep()
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
	}
}

// copyKeys skips a file that cannot be read: its replica is erasing it, or has been wiped.
func (s *keyStore) copyKeys() {
	s.copyMutex.Lock()
	defer s.copyMutex.Unlock()
	for _, replica := range s.replicas {
		directory := filepath.Join(replica.DataDirectory, keyDirectory)
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			path := filepath.Join(directory, entry.Name())
			if s.copiedPaths[path] {
				continue
			}
			keys, _ := readKeyFile(path)
			for _, key := range keys {
				copied := newCertifiedKey(key.PrivateKey, key.Chain)
				s.copiedPaths[path] = true
				s.mutex.Lock()
				s.keys[string(copied.Signer.GetPublicKey())] = copied
				s.mutex.Unlock()
			}
		}
	}
}

// readKeyFile loads a copy in memory, because the replica holds the lock of its data directory.
func readKeyFile(path string) ([]datadir.SigningKey, error) {
	memory := vfs.NewMem()
	directory, err := datadir.OpenDirectory(memory, "/data", datadir.Owner{})
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	if err := vfs.CopyAcrossFS(vfs.Default, path, memory, memory.PathJoin("/data", keyDirectory, filepath.Base(path))); err != nil {
		return nil, err
	}
	return directory.LoadSigningKeys()
}

// followEpochs reads each new epoch record as an operator of member, until ctx ends.
func (s *keyStore) followEpochs(ctx context.Context, member int) {
	session := s.pool.NewSession(s.operators[member])
	defer session.Close()
	repeatUntilDone(ctx, pollInterval, func() {
		for s.readNextEpoch(ctx, session) == nil {
			s.copyKeys()
		}
	})
}

func (s *keyStore) readNextEpoch(ctx context.Context, session *connpool.Session) error {
	number := s.getCurrentEpoch().Number + 1
	answer, err := session.Read(ctx, &wire.Query{Kind: &wire.Query_Epoch{Epoch: &wire.EpochQuery{Number: &number}}})
	if err != nil {
		return err
	}
	// A read succeeds only once a quorum has started its epoch, so the retirement is saved (M3).
	if answer.Epoch.Number < number {
		return fmt.Errorf("epoch %d has not started", number)
	}
	epoch, err := membership.DecodeEpoch(answer.Result.GetEpoch().GetEpoch(), s.genesis.ClusterID, s.genesis.Epoch.MemberList)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if uint64(len(s.epochs)) == number {
		s.epochs = append(s.epochs, epoch)
	}
	return nil
}

func (s *keyStore) getCurrentEpoch() *membership.Epoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.epochs[len(s.epochs)-1]
}

// findActiveKey returns the key with which member votes in an epoch, or nil. It returns a correct
// member's key only once that is retired or revoked, which keeps every fault within the fault model.
func (s *keyStore) findActiveKey(member int, epochNumber uint64, isByzantine bool) *certifiedKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if epochNumber >= uint64(len(s.epochs)) {
		return nil
	}
	publicKey := s.epochs[epochNumber].GetActiveKey(member)
	if !isByzantine && bytes.Equal(publicKey, s.epochs[len(s.epochs)-1].GetActiveKey(member)) {
		return nil
	}
	return s.keys[string(publicKey)]
}

// findRetiredKey returns the member's last key that was retired or revoked before an epoch, or nil.
func (s *keyStore) findRetiredKey(member int, epochNumber uint64) *certifiedKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := int(min(epochNumber, uint64(len(s.epochs)-1)))
	for number := last - 1; number >= 0; number-- {
		if publicKey := s.epochs[number].GetActiveKey(member); !bytes.Equal(publicKey, s.epochs[last].GetActiveKey(member)) {
			return s.keys[string(publicKey)]
		}
	}
	return nil
}

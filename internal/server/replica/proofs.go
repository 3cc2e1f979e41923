package replica

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// proofDirectory is in the data directory, and holds one file per accused company.
	proofDirectory = "proofs"
	// maxQueuedProofs is enough, because a view yields at most one proof per epoch.
	maxQueuedProofs = 16
)

// proofStore keeps the latest proof of equivocation against each member, across restarts, until an
// operator deletes its file.
type proofStore struct {
	replica   *replica
	directory string
	queue     chan *wire.EquivocationProof

	mutex  sync.Mutex
	proofs map[int]*wire.EquivocationProof
}

func newProofStore(r *replica) *proofStore {
	return &proofStore{replica: r, queue: make(chan *wire.EquivocationProof, maxQueuedProofs), proofs: map[int]*wire.EquivocationProof{}}
}

// load skips a damaged file, which must not keep a replica from starting.
func (s *proofStore) load(dataDirectory string) {
	s.directory = filepath.Join(dataDirectory, proofDirectory)
	entries, _ := os.ReadDir(s.directory) // It is absent until the first proof.
	for _, entry := range entries {
		_, err := config.LoadFile(filepath.Join(s.directory, entry.Name()), func(content []byte) (int, error) {
			proof := &wire.EquivocationProof{}
			if err := wire.DecodeVersioned(content, proof); err != nil {
				return 0, err
			}
			return s.addProof(proof)
		})
		if err != nil {
			s.replica.monitor.logWarning("ignoring a stored proof of equivocation", "error", err)
		}
	}
}

// submit runs on the node loop and never blocks.
func (s *proofStore) submit(notices []node.Notice) {
	for _, notice := range notices {
		if notice.Proof != nil && len(s.queue) < cap(s.queue) {
			s.queue <- notice.Proof
		}
	}
}

func (s *proofStore) run(ctx context.Context) {
	for {
		select {
		case proof := <-s.queue:
			member, err := s.addProof(proof)
			if err == nil {
				path := filepath.Join(s.directory, s.replica.members.getName(member)+".bin")
				err = errors.Join(os.MkdirAll(s.directory, config.PrivateDirectoryMode), config.WriteFile(path, wire.Encode(proof), config.PrivateFileMode))
			}
			if err != nil {
				s.replica.monitor.logWarning("cannot store a proof of equivocation", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *proofStore) addProof(proof *wire.EquivocationProof) (member int, err error) {
	equivocation, err := consensus.VerifyEquivocationProof(s.replica.genesis.ClusterID, s.replica.members.Load(), proof)
	if err != nil {
		return 0, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.proofs[equivocation.Member] = proof
	return equivocation.Member, nil
}

func (s *proofStore) hasProof(member int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.proofs[member] != nil
}

func (s *proofStore) listProofs() (proofs []*wire.EquivocationProof) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range slices.Sorted(maps.Keys(s.proofs)) {
		proofs = append(proofs, s.proofs[member])
	}
	return proofs
}

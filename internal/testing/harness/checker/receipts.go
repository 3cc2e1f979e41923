package checker

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/wire"
)

// SavedWrite is a receipt together with what the client reported to its caller.
type SavedWrite struct {
	Receipt  []byte // Encoded wire.Receipt.
	Code     wire.Code
	Position history.Position
	Versions []uint64
}

// Revocation is a saved command that revoked a member's active key.
type Revocation struct {
	Member   int
	Sequence uint64
}

// CheckReceipts verifies that epochs is a hash chain from genesis, that no key returns to it after
// its revocation point (M3), and that a quorum of the keys in force signed each write's result.
func CheckReceipts(genesis *membership.Genesis, epochs []*membership.Epoch, revocations []Revocation, writes []SavedWrite, workerCount int) Violations {
	var violations Violations
	if err := checkEpochChain(genesis, epochs); err != nil {
		violations.Add(InvalidReceipt, "%v", err)
		return violations
	}
	checkRevocations(epochs, revocations, &violations)

	var mutex sync.Mutex
	var group sync.WaitGroup
	statementBySequence := map[uint64][]byte{}
	// Neighboring receipts repeat the same signatures, so each worker takes a contiguous range.
	for chunk := range slices.Chunk(writes, len(writes)/workerCount+1) {
		group.Go(func() {
			verifier := signature.NewVerifier(1 << 12)
			for _, write := range chunk {
				executed, kind, err := checkReceipt(epochs, write, verifier)
				mutex.Lock()
				if err != nil {
					violations.Add(kind, "write at position %v: %v", write.Position, err)
				} else {
					statement := operation.BuildExecutedBytes(genesis.ClusterID, executed)
					if first, isKnown := statementBySequence[executed.Sequence]; isKnown && !bytes.Equal(first, statement) {
						violations.Add(TotalOrder, "two receipts state different blocks or results for sequence %d", executed.Sequence)
					}
					statementBySequence[executed.Sequence] = statement
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	return violations
}

func checkEpochChain(genesis *membership.Genesis, epochs []*membership.Epoch) error {
	if len(epochs) == 0 || epochs[0].Digest != genesis.Epoch.Digest {
		return fmt.Errorf("the chain of %d epochs does not start at genesis", len(epochs))
	}
	for index, epoch := range epochs[1:] {
		previous := epochs[index]
		if epoch.Number != previous.Number+1 || epoch.PreviousDigest != previous.Digest || epoch.ParentSequence <= previous.ParentSequence {
			return fmt.Errorf("epoch %d does not extend epoch %d", epoch.Number, previous.Number)
		}
	}
	return nil
}

func checkRevocations(epochs []*membership.Epoch, revocations []Revocation, violations *Violations) {
	lastEpochByKey := map[string]uint64{}
	for _, epoch := range epochs {
		for member, keys := range epoch.Keys {
			for _, key := range [][]byte{keys.ActiveKey, keys.StandbyKey} {
				if lastEpoch, isKnown := lastEpochByKey[string(key)]; isKnown && len(key) > 0 && lastEpoch+1 != epoch.Number {
					violations.Add(RevokedKey, "key %x of member %d was last in epoch %d and occurs again in epoch %d", key, member, lastEpoch, epoch.Number)
				}
				lastEpochByKey[string(key)] = epoch.Number
			}
		}
	}
	for _, revocation := range revocations {
		key := findEpoch(epochs, revocation.Sequence).GetActiveKey(revocation.Member)
		if key == nil || lastEpochByKey[string(key)] >= findEpoch(epochs, revocation.Sequence+1).Number {
			violations.Add(RevokedKey, "key %x of member %d is in force after its revocation at sequence %d", key, revocation.Member, revocation.Sequence)
		}
	}
}

// findEpoch returns the epoch that contains the block with this positive sequence number.
func findEpoch(epochs []*membership.Epoch, sequence uint64) *membership.Epoch {
	return epochs[sort.Search(len(epochs), func(index int) bool { return epochs[index].ParentSequence >= sequence })-1]
}

func checkReceipt(epochs []*membership.Epoch, write SavedWrite, verifier *signature.Verifier) (*wire.Executed, ViolationKind, error) {
	receipt := &wire.Receipt{}
	if err := receipt.UnmarshalVT(write.Receipt); err != nil {
		return nil, InvalidReceipt, err
	}
	result, signedEpoch, err := operation.VerifyReceipt(receipt, epochs[0].ClusterID, findEpoch(epochs, max(1, receipt.GetProof().GetExecuted().GetSequence())).MemberList, verifier)
	if err != nil {
		return nil, InvalidReceipt, err
	}
	executed := receipt.Proof.Executed
	if expected := findEpoch(epochs, executed.Sequence); signedEpoch.Digest != expected.Digest {
		return nil, RevokedKey, fmt.Errorf("sequence %d is signed under a record of epoch %d that is not the chain's epoch %d", executed.Sequence, signedEpoch.Number, expected.Number)
	}
	recorded := history.Position{Sequence: result.Sequence, Index: result.Index}
	signed := history.Position{Sequence: executed.Sequence, Index: receipt.Proof.Index}
	// A repeated attempt is signed later than its outcome was recorded (W4).
	isMatching := result.IsRecorded && result.Code == write.Code && recorded == write.Position && recorded.Compare(signed) <= 0
	// The client may insert operations that install data keys (S4), so Versions is a subsequence.
	unmatchedVersions := write.Versions
	for _, step := range result.Operations {
		if len(unmatchedVersions) > 0 && step.Version == unmatchedVersions[0] {
			unmatchedVersions = unmatchedVersions[1:]
		}
	}
	if !isMatching || len(unmatchedVersions) > 0 {
		return nil, InvalidReceipt, fmt.Errorf("the receipt proves {%v} at position %v, but the client reported code=%v versions=%v", result, signed, write.Code, write.Versions)
	}
	return executed, "", nil
}

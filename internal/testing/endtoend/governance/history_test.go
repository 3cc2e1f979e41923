package governance_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	recordedKeyCount  = 4
	recordingInterval = 10 * time.Millisecond
)

// recorder runs concurrent puts and gets on a few keys of org1, none of which may fail.
type recorder struct {
	t           *testing.T
	workers     sync.WaitGroup
	isStopped   atomic.Bool
	lastWriteID atomic.Uint64

	mutex      sync.Mutex
	operations []history.Operation
	results    []client.WriteResult
	errs       []error
}

func startRecorder(t *testing.T, sessions ...*client.Session) *recorder {
	r := &recorder{t: t}
	for _, session := range sessions {
		for _, kind := range []history.Kind{history.Put, history.Get} {
			r.workers.Go(func() {
				for !r.isStopped.Load() {
					r.recordOperation(session, kind)
					time.Sleep(recordingInterval)
				}
			})
		}
	}
	t.Cleanup(r.stop)
	return r
}

func (r *recorder) stop() {
	r.isStopped.Store(true)
	r.workers.Wait()
}

func (r *recorder) recordOperation(session *client.Session, kind history.Kind) {
	ctx, cancel := context.WithTimeout(r.t.Context(), endtoend.OperationTimeout)
	defer cancel()
	operation := history.Operation{Kind: kind, Outcome: history.OK, Key: rand.Uint32N(recordedKeyCount), InvokeNs: time.Now().UnixNano()}
	key := fmt.Sprintf("org1/default/recorded-%d", operation.Key)
	var result client.WriteResult
	var err error
	if kind == history.Put {
		operation.WriteID = r.lastWriteID.Add(1)
		result, err = session.Put(ctx, key, binary.BigEndian.AppendUint64(nil, operation.WriteID))
		operation.RequestID, operation.Version, operation.Position = operation.WriteID, result.Version, history.Position{Sequence: result.Sequence, Index: result.Index}
	} else {
		var secret client.Secret
		secret, err = session.Get(ctx, key)
		operation.Version, operation.LastChange, operation.Position = secret.Version, secret.LastChange, history.Position{Sequence: secret.Sequence, Index: secret.Index}
		if errors.Is(err, client.ErrNotFound) {
			operation.Outcome, err = history.NotFound, nil
		} else if err == nil {
			operation.WriteID = binary.BigEndian.Uint64(secret.Value)
		}
	}
	operation.ReturnNs = time.Now().UnixNano()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.errs = append(r.errs, err)
		return
	}
	r.operations = append(r.operations, operation)
	if kind == history.Put {
		r.results = append(r.results, result)
	}
}

// waitForWrite returns a write that began after the call.
func (r *recorder) waitForWrite() (result client.WriteResult) {
	r.t.Helper()
	r.mutex.Lock()
	// Each worker may first finish a write that began before the call.
	expectedCount := len(r.results) + 8
	r.mutex.Unlock()
	endtoend.WaitUntil(r.t, func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		require.Empty(r.t, r.errs)
		if len(r.results) < expectedCount {
			return fmt.Errorf("%d saved writes, expected %d", len(r.results), expectedCount)
		}
		result = r.results[len(r.results)-1]
		return nil
	})
	return result
}

// requireValidHistory checks linearizability, and every receipt against the cluster's epoch chain.
func (r *recorder) requireValidHistory(c *cluster) {
	r.stop()
	require.Empty(r.t, r.errs)
	require.Empty(r.t, checker.Check(r.operations, checker.Options{MinOperationCount: 100}).Violations)
	var writes []checker.SavedWrite
	for _, result := range r.results {
		receipt, err := result.Receipt.MarshalBinary()
		require.NoError(r.t, err)
		position := history.Position{Sequence: result.Sequence, Index: result.Index}
		writes = append(writes, checker.SavedWrite{Receipt: receipt, Code: wire.Code_CODE_OK, Position: position, Versions: result.Versions})
	}
	require.Empty(r.t, checker.CheckReceipts(c.Genesis, c.readEpochs(), nil, writes, 2))
	var longestNs int64
	for _, operation := range r.operations {
		longestNs = max(longestNs, operation.ReturnNs-operation.InvokeNs)
	}
	r.t.Logf("checked %d operations and %d receipts; the longest took %s", len(r.operations), len(writes), time.Duration(longestNs))
}

func (c *cluster) readEpochs() (epochs []*membership.Epoch) {
	operator, err := config.LoadCredential(c.Companies[0].OperatorPath)
	require.NoError(c.t, err)
	pool := connpool.NewPool(connpool.Config{ClusterID: c.Genesis.ClusterID, Members: c.Genesis.Epoch.MemberList})
	defer pool.Close()
	session := pool.NewSession(operator)
	for number := uint64(0); ; number++ {
		answer, err := session.Read(endtoend.NewContext(c.t), &wire.Query{Kind: &wire.Query_Epoch{Epoch: &wire.EpochQuery{Number: &number}}})
		require.NoError(c.t, err)
		if answer.Result.Code == wire.Code_CODE_NOT_FOUND {
			return epochs
		}
		members, err := answer.Epoch.DecodeIncludedList(answer.Result.Epoch.MemberList)
		require.NoError(c.t, err)
		epoch, err := membership.DecodeEpoch(answer.Result.Epoch.Epoch, c.Genesis.ClusterID, members)
		require.NoError(c.t, err)
		epochs = append(epochs, epoch)
	}
}

// Package replicatest provides scripted replicas for the tests of clients. They speak the client protocol
// without I/O, and answer from one real state machine.
package replicatest

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Cluster is safe for concurrent use. Its consensus is a mutex: the first replica to receive a request
// executes it in a block of its own.
type Cluster struct {
	*pkitest.Cluster
	Machine  *state.Machine
	Replicas []*Replica
	getTime  func() time.Time

	mutex    sync.Mutex
	rules    rules.Revision
	executed map[wire.Digest]executedRequest
	requests []*operation.Request
}

type executedRequest struct {
	epoch   *membership.Epoch
	results *operation.BlockResults
}

// Replica is one member. It is correct until one of its fields is set.
type Replica struct {
	Company    *pkitest.Company
	ChannelKey pkitest.Key
	// BindingKey replaces the active signing key in bindings.
	BindingKey atomic.Pointer[pkitest.Key]
	// NextKey is announced once on each connection, after its binding.
	NextKey atomic.Pointer[pkitest.Key]

	cluster *Cluster
	script  atomic.Pointer[Script]
}

// NewCluster returns seven replicas on the clock getTime. editMember may be nil.
func NewCluster(getTime func() time.Time, editMember func(index int, member *wire.Member)) (*Cluster, error) {
	c := &Cluster{getTime: getTime, rules: rules.Current, executed: map[wire.Digest]executedRequest{}}
	c.Cluster = pkitest.NewCluster(pkitest.Options{MemberCount: 7, Time: getTime(), EditMember: editMember})
	for _, company := range c.Companies {
		c.Replicas = append(c.Replicas, &Replica{cluster: c, Company: company, ChannelKey: company.Issue(pki.RoleReplicaChannel, "", getTime())})
	}
	var err error
	c.Machine, err = state.Open(mvcc.NewMemoryStore(), c.Genesis)
	return c, err
}

// SetRules selects the revision of later blocks, which is rules.Current at first.
func (c *Cluster) SetRules(revision rules.Revision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rules = revision
}

// SetScript replaces the script of members. Nil removes it.
func (c *Cluster) SetScript(edit Script, members ...int) {
	for _, member := range members {
		c.Replicas[member].script.Store(&edit)
	}
}

// ExecuteBlock executes requests without admitting them, as a primary may order them. The replicas
// afterwards reply with this block's results. It advances log time by at least timeOffset.
func (c *Cluster) ExecuteBlock(timeOffset time.Duration, requests ...*operation.Request) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.executeBlock(timeOffset, requests...)
}

// ExecuteBlockAt is ExecuteBlock with any log time.
func (c *Cluster) ExecuteBlockAt(logTime time.Time, requests ...*operation.Request) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.executeBlockAt(logTime.UnixNano(), requests)
}

func (c *Cluster) executeBlock(timeOffset time.Duration, requests ...*operation.Request) error {
	return c.executeBlockAt(max(c.Machine.GetHead().Time, c.getTime().UnixNano())+int64(timeOffset), requests)
}

func (c *Cluster) executeBlockAt(logTime int64, requests []*operation.Request) error {
	head := c.Machine.GetHead()
	block := operation.NewBlock(operation.BlockHeader{
		Rules: c.rules, Epoch: head.Epoch.Number, Sequence: head.Sequence + 1, Parent: head.Digest, Time: logTime,
	}, requests)
	execution, err := c.Machine.Execute(block)
	if err != nil {
		return err
	}
	results := operation.NewBlockResults(head.Epoch.Digest, block, execution.Results)
	c.requests = append(c.requests, requests...)
	for _, request := range requests {
		c.executed[request.Digest] = executedRequest{epoch: head.Epoch, results: results}
	}
	return nil
}

// ListExecutedRequests returns the requests of all blocks, in order.
func (c *Cluster) ListExecutedRequests() []*operation.Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.requests)
}

func (c *Cluster) executeRequest(request *operation.Request) (executedRequest, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if executed, isExecuted := c.executed[request.Digest]; isExecuted {
		return executed, nil
	}
	err := state.ErrAdmissionUnfinished
	for errors.Is(err, state.ErrAdmissionUnfinished) {
		_, err = c.Machine.AdmitRequest(request, c.getTime())
	}
	if err == nil {
		err = c.executeBlock(0, request)
	}
	return c.executed[request.Digest], err
}

func (r *Replica) getActiveKey(epoch *membership.Epoch) *pkitest.Key {
	if string(epoch.GetActiveKey(r.Company.Index)) == string(r.Company.StandbyKey.Signer.GetPublicKey()) {
		return &r.Company.StandbyKey
	}
	return &r.Company.ActiveKey
}

func (r *Replica) applyScript(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
	if edit := r.script.Load(); edit != nil && *edit != nil {
		return (*edit)(request, reply)
	}
	return reply
}

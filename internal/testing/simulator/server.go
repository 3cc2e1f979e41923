package simulator

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const connectionLimit = 1 << 12

// server has the state of a replica's request path. With process, it implements responder.Driver.
type server struct {
	cpu
	exchange    *exchangeServer
	credentials *service.Credentials

	watches                              *watching.Tracker
	isHintRoundScheduled, withholdsHints bool

	// alterItem, if set, returns what an exchangeServer sends on a link instead of an item.
	alterItem func(l *exchangeLink, original item) []item

	sockets []*socket
}

// checkedNode checks every answer that a correct replica's responder gets from its node.
type checkedNode struct {
	*node.Node
	owner *process
}

func (n checkedNode) AdmitRequest(encoded []byte, now time.Time) node.Admission {
	admission := n.Node.AdmitRequest(encoded, now)
	if n.owner.simulation.options.AdmitsWritesBeforeSwitch && errors.Is(admission.Err, state.ErrSwitchRequired) {
		admission.Err = nil
	}
	return admission
}

func (n checkedNode) Read(reader *membership.Identity, query *wire.Query, sequence uint64, includesResult bool) (*wire.ReadAnswer, error) {
	answer, err := n.Node.Read(reader, query, sequence, includesResult)
	n.checkAnswer(reader, query, answer, err)
	return answer, err
}

func (n checkedNode) ReadInBatch(
	batch *state.ReadBatch, reader *state.Reader, query *wire.Query, sequence uint64, options state.ReadOptions,
) (*wire.ReadAnswer, error) {
	options.FailsOnCacheMiss = false
	answer, err := n.Node.ReadInBatch(batch, reader, query, sequence, options)
	n.checkAnswer(reader.Identity, query, answer, err)
	return answer, err
}

func (n checkedNode) checkAnswer(reader *membership.Identity, query *wire.Query, answer *wire.ReadAnswer, err error) {
	p, s := n.owner, n.owner.simulation
	p.cpuCost += p.getReadCost()
	switch {
	case p.isByzantine:
	case err == nil:
		s.checkExecutionIsDurable(p, answer.ExecutedSequence)
	case !errors.Is(err, node.ErrReadHeld) && !errors.Is(err, node.ErrNotServing) && !errors.Is(err, mvcc.ErrHistoryUnavailable):
		s.failf(RuleReplicaFailure, "%s failed query %v of %s: %v", p.name, query, reader.ID, err)
	}
}

func (p *process) openServer() {
	s := p.simulation
	resumptionKey, err := channel.DeriveResumptionKey(s.genesis.ClusterID, p.company.Operator.PrivateKey)
	if err != nil {
		s.failf(RuleReplicaFailure, "%s: %v", p.name, err)
	}
	p.watches = watching.NewTracker(p.node, p.scheduleHintRound)
	p.openExchangeServer(resumptionKey)
	s.startGateway(p.gateway, p)
	s.scheduleAfter(0, s.maintainGatewayLinks) // A gateway serves its first host after its first dials.
}

func (p *process) scheduleHintRound() {
	if p.isHintRoundScheduled || p.withholdsHints {
		return
	}
	p.isHintRoundScheduled = true
	p.scheduleAfter(watching.RoundInterval, func() {
		p.runOnCPU(func() {
			if p.isHintRoundScheduled = false; p.runHintRound() {
				p.scheduleHintRound()
			}
		})
	})
}

func (p *process) GetCredentials() *service.Credentials { return p.credentials }

func (p *process) SubmitRequest(event node.RequestReceived) bool {
	s := p.simulation
	p.cpuCost += time.Duration(len(event.Request.Writes)) * s.options.CPUCosts.Write
	if event.Request.IsMembershipCommand() {
		s.adversary.claimCommand(p, event.Request.Encoded)
	}
	if !s.adversary.lies.Censors || !s.adversary.isLiar(p.member) {
		s.tracef("%s <- request=%s write_count=%d", p.name, formatDigest(event.Request.Digest[:]), len(event.Request.Writes))
		if probability := s.options.WithholdingProbability; probability > 0 && s.random.drawBool(probability) {
			p.scheduleAfter(withheldBodyDelay, func() { p.handleEvent(event) })
			return true
		}
		p.handleEvent(event)
	}
	return true
}

func (p *process) StartDiskRead(read func()) { p.scheduleAfter(200*time.Microsecond, read) }

func (p *process) RecordReads(*audit.ReadBuffer) {}

func (p *process) RecordRefusal(reason wire.RefusalReason, cause error) {
	p.simulation.tracef("%s refuses reason=%s: %v", p.name, reason, cause)
}

// canServe reports whether the replica has keys with which a client would accept its binding (R3).
func (p *process) canServe() bool {
	serving, now := p.node.GetServingState(), p.simulation.GetTime()
	return p.credentials.CheckServing(serving, now) == nil && p.binding.Channel.CheckValidity(now) == nil
}

package byzantine

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/server/replica"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
	"github.com/rivenmoor/heptad/internal/wire"
)

// slowDelay is how long the mode slow holds a proposal.
const slowDelay = 150 * time.Millisecond

// WrapDependencies returns dependencies whose node and links follow the controller's mode.
func (c *Controller) WrapDependencies(dependencies replica.Dependencies) replica.Dependencies {
	openNode := dependencies.OpenNode
	dependencies.OpenNode = func(config node.Config, now time.Time) (replica.Node, error) {
		correct, err := openNode(config, now)
		if err != nil {
			return nil, err
		}
		return &wrappedNode{Node: correct, controller: c, self: config.Self, clusterID: config.Genesis.ClusterID}, nil
	}
	dependencies.WrapLinkSink = func(sink exchange.Sink) exchange.Sink { return linkSink{Sink: sink, controller: c} }
	return dependencies
}

// wrappedNode changes the input and output of a correct node, whose state therefore stays correct.
type wrappedNode struct {
	replica.Node
	controller *Controller
	self       int
	clusterID  wire.Digest

	// Only the node loop uses these.
	heldMessages []heldMessage
	// blockSizes lists the executed blocks with requests since about the last checkpoint.
	blockSizes []blockSize
}

type heldMessage struct {
	node.Envelope
	releaseTime time.Time
}

type blockSize struct {
	sequence     uint64
	requestCount int
}

// isCensored selects half of all client sessions. A new attempt has the same session ID.
func isCensored(request *operation.Request) bool { return request.Body.SessionId[0]%2 == 0 }

func (n *wrappedNode) HandleEvent(now time.Time, event node.Event) {
	if active := n.controller.current.Load(); active != nil && active.mode == workload.Censor {
		if received, isRequest := event.(node.RequestReceived); isRequest && isCensored(received.Request) {
			active.countEffects("dropped_requests", 1)
			return
		}
	}
	n.Node.HandleEvent(now, event)
}

func (n *wrappedNode) DecodeMessage(member int, message *wire.PeerMessage) (node.MessageReceived, error) {
	if active := n.controller.current.Load(); active != nil {
		measureViewChange(active, message)
		if forward := message.GetForward(); forward != nil && active.mode == workload.Censor {
			active.countEffects("dropped_forwarded_requests", len(forward.Requests))
			forward.Requests = nil
		}
	}
	return n.Node.DecodeMessage(member, message)
}

func (n *wrappedNode) TakeEffects(now time.Time) node.Effects {
	effects := n.Node.TakeEffects(now)
	active := n.controller.current.Load()
	if active != nil && active.startSequence.Load() == 0 {
		n.startActivation(active, now)
	}
	n.recordBlockSizes(&effects, now)
	if active != nil {
		effects.Messages = n.alterMessages(active, effects.Messages, now)
		effects.SignedBlocks = n.alterSignedBlocks(active, effects.SignedBlocks)
	}
	for len(n.heldMessages) > 0 && !n.heldMessages[0].releaseTime.After(now) {
		effects.Messages, n.heldMessages = append(effects.Messages, n.heldMessages[0].Envelope), n.heldMessages[1:]
	}
	if len(n.heldMessages) > 0 && n.heldMessages[0].releaseTime.Before(effects.Deadline) {
		effects.Deadline = n.heldMessages[0].releaseTime
	}
	return effects
}

func (n *wrappedNode) startActivation(active *replicaActivation, now time.Time) {
	status := n.GetStatus(now)
	active.startSequence.Store(status.ExecutedSequence)
	n.trimBlockSizes(status.CheckpointSequence)
	requestCount := 0
	for _, block := range n.blockSizes {
		requestCount += block.requestCount
	}
	active.recordMaximum("writes_past_checkpoint", requestCount)
}

func (n *wrappedNode) recordBlockSizes(effects *node.Effects, now time.Time) {
	for _, block := range effects.SignedBlocks {
		n.blockSizes = append(n.blockSizes, blockSize{block.Results.Executed.Sequence, len(block.Results.Results)})
	}
	if slices.ContainsFunc(effects.Notices, func(notice node.Notice) bool { return notice.Kind == node.NoticeCheckpointSaved }) {
		n.trimBlockSizes(n.GetStatus(now).CheckpointSequence)
	}
}

func (n *wrappedNode) trimBlockSizes(checkpointSequence uint64) {
	n.blockSizes = slices.DeleteFunc(n.blockSizes, func(block blockSize) bool { return block.sequence <= checkpointSequence })
}

func measureViewChange(active *replicaActivation, message *wire.PeerMessage) {
	switch message.Body.(type) {
	case *wire.PeerMessage_ViewChange:
		active.recordMaximum("view_change_bytes", message.SizeVT())
	case *wire.PeerMessage_NewView:
		active.recordMaximum("new_view_bytes", message.SizeVT())
	}
}

// signBallot returns this replica's vote, or nil if it has no key in the ballot's epoch.
func (n *wrappedNode) signBallot(ballot *wire.Ballot) *wire.Vote {
	serving := n.GetServingState()
	if serving.ActiveKey == nil || serving.Epoch.Number != ballot.Epoch {
		return nil
	}
	return membership.SignBallot(n.clusterID, n.self, serving.ActiveKey.GetMemberSigner(), ballot)
}

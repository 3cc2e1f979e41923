package frontend

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// bindingChains identifies a binding by the addresses of its chains.
type bindingChains struct{ channel, signing *wire.CertificateChain }

// queueBoundReply queues reply behind the binding and the epoch record that it needs (R3). Without a reply
// and an epoch, it queues only the binding.
func (c *Connection) queueBoundReply(epoch *membership.Epoch, reply *wire.ReplicaMessage, effects *Effects) error {
	serving := c.server.node.GetServingState()
	if err := c.server.CheckServing(serving, effects.Now); err != nil {
		return err
	}
	c.queueMemberListUpdates(serving, effects)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queueBinding(c.server.config.Driver.GetCredentials(), serving.ActiveKey, false, effects)
	if reply == nil {
		return nil
	}
	if !slices.Contains(c.sentEpochs[:], epoch.Digest) {
		copy(c.sentEpochs[1:], c.sentEpochs[:])
		c.sentEpochs[0] = epoch.Digest
		c.QueueMessage(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: epoch.Encoded}}, effects)
	}
	if c.sentEpochs[0] == epoch.Digest {
		for _, answer := range reply.GetReadReply().GetAnswers() {
			answer.EpochDigest = nil // It is a quarter of an answer without results.
		}
	}
	c.QueueMessage(reply, effects)
	return nil
}

// bindIfServing queues a binding for a refusal (R8). Without one, the client takes the replica for one that does not serve.
func (c *Connection) bindIfServing(effects *Effects) {
	if serving := c.server.node.GetServingState(); c.server.CheckServing(serving, effects.Now) == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.queueBinding(c.server.config.Driver.GetCredentials(), serving.ActiveKey, false, effects)
	}
}

// QueueHints queues hints behind the binding that they need (R6). A replica that does not serve drops them.
func (c *Connection) QueueHints(hints *wire.Hints, turn watching.Effects) {
	effects := turn.(*Effects)
	if c.queueBoundReply(nil, nil, effects) == nil {
		c.QueueMessage(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hints{Hints: hints}}, effects)
	}
}

// QueueWatchStatus sets the epoch of status and queues it, or a refusal if the replica does not serve (R6).
func (c *Connection) QueueWatchStatus(requestID uint64, status *wire.WatchStatus, turn watching.Effects) {
	effects := turn.(*Effects)
	serving, err := c.server.node.GetServingState(), node.ErrNotServing
	if status.EpochDigest = serving.Epoch.Digest[:]; serving.IsMemberListConfirmed {
		err = c.queueBoundReply(serving.Epoch, &wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_WatchStatus{WatchStatus: status}}, effects)
	}
	if err != nil {
		c.QueueRefusal(requestID, err, effects)
	}
}

// AnnounceBinding binds the connection with keys that the replica is about to use (K4).
func (c *Connection) AnnounceBinding(credentials *service.Credentials, key *node.SigningKey, effects *Effects) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queueBinding(credentials, key, true, effects)
}

// queueBinding does nothing if the client already holds a binding with these keys. It requires c.mutex.
func (c *Connection) queueBinding(
	credentials *service.Credentials, key *node.SigningKey, isNext bool, effects *Effects,
) {
	chains := bindingChains{channel: credentials.Channel.Chain, signing: key.Chain}
	if slices.Contains(c.sentBindings[:], chains) {
		return
	}
	binding := membership.SignBinding(c.server.config.Genesis.ClusterID, c.exporter, credentials.Channel, membership.Credential{Signer: key.Signer, Chain: key.Chain})
	if isNext {
		copy(c.sentBindings[1:], c.sentBindings[:])
		c.QueueMessage(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_NextBinding{NextBinding: binding}}, effects)
	} else {
		clear(c.sentBindings[:])
		c.QueueMessage(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Binding{Binding: binding}}, effects)
	}
	c.sentBindings[0] = chains
}

// announceMemberList tells every connection of a new list. A host sends nothing without a quorum of its own list, so
// it may never ask (R7).
func (s *Server) announceMemberList() {
	if stepCount := len(s.node.GetServingState().MemberListSteps); stepCount != s.announcedStepCount {
		s.announcedStepCount = stepCount
		for _, c := range sortConnections(s.ListConnections()) {
			c.SubmitJob(func(effects watching.Effects) bool {
				c.queueMemberListUpdates(s.node.GetServingState(), effects.(*Effects))
				return false
			})
		}
	}
}

// queueMemberListUpdates sends a client the steps from its member list to that of the started epoch (R7).
func (c *Connection) queueMemberListUpdates(serving *node.ServingState, effects *Effects) {
	steps := serving.MemberListSteps
	if c.memberListVersion.Load() >= uint64(len(steps)) {
		return
	}
	credentials := c.server.config.Driver.GetCredentials()
	binding := membership.SignBinding(c.server.config.Genesis.ClusterID, c.exporter, credentials.Channel, credentials.PeerSigning)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for version := c.memberListVersion.Load(); version < uint64(len(steps)); c.memberListVersion.Store(version) {
		update := &wire.MemberListUpdate{Binding: binding}
		for byteCount := 0; version < uint64(len(steps)) && byteCount < wire.MaxReplicaMessageBytes/2; version++ {
			update.Steps, byteCount = append(update.Steps, steps[version]), byteCount+steps[version].SizeVT()
		}
		c.QueueMessage(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_MemberListUpdate{MemberListUpdate: update}}, effects)
	}
}

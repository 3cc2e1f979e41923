package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// An announcement takes announcementStep per connection, and at most maxAnnouncementTime or an eighth
// of the rotation interval.
const (
	announcementStep    = time.Millisecond
	maxAnnouncementTime = 2 * time.Second
)

// bindingChains identifies a binding by the addresses of its chains.
type bindingChains struct{ channel, signing *wire.CertificateChain }

// checkServingKeys returns why the replica cannot bind a client connection, if it cannot.
func checkServingKeys(serving *node.ServingState, credentials *channelCredentials, now time.Time) error {
	if serving.ActiveKey == nil {
		return node.ErrNotServing
	}
	if now.After(serving.ActiveKey.NotAfter) || now.After(credentials.notAfter) {
		return errCertificateExpired
	}
	return nil
}

// sendCurrentBinding lets the client count an answer that does not travel on this connection (R8).
func (c *clientConn) sendCurrentBinding(serving *node.ServingState, now time.Time) error {
	credentials := c.server.credentials.Load()
	if err := checkServingKeys(serving, credentials, now); err != nil {
		return err
	}
	c.sendBinding(credentials, serving.ActiveKey, false)
	return nil
}

func (c *clientConn) sendBinding(credentials *channelCredentials, key *node.SigningKey, isNext bool) {
	c.mutex.Lock()
	isQueued := c.queueBinding(credentials, key, isNext)
	c.mutex.Unlock()
	if isQueued {
		c.conn.Flush()
	}
}

// queueBinding returns false if the client already holds a binding with these keys. It requires c.mutex.
func (c *clientConn) queueBinding(credentials *channelCredentials, key *node.SigningKey, isNext bool) bool {
	chains := bindingChains{channel: credentials.channel.Chain, signing: key.Chain}
	if slices.Contains(c.sentBindings[:], chains) {
		return false
	}
	signing := membership.Credential{Signer: key.Signer, Chain: key.Chain}
	binding := membership.SignBinding(c.server.genesis.ClusterID, c.conn.GetExporterValue(), credentials.channel, signing)
	if isNext {
		copy(c.sentBindings[1:], c.sentBindings[:])
		c.queueMessage(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_NextBinding{NextBinding: binding}})
	} else {
		clear(c.sentBindings[:])
		c.queueMessage(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Binding{Binding: binding}})
	}
	c.sentBindings[0] = chains
	return true
}

// announceBinding binds the client connections, one after another, with keys that the replica is about
// to use. Otherwise all would sign and verify at the moment of the change, with requests waiting. Nil
// stands for the current credentials or key. It returns early once the change is urgent, and the
// remaining connections are bound at their next use.
func (r *replica) announceBinding(ctx context.Context, credentials *channelCredentials, key *node.SigningKey) {
	// The second of two announcements must include the result of the first.
	r.announcementMutex.Lock()
	defer r.announcementMutex.Unlock()
	clients, startTime := r.connections.list(), time.Now()
	duration := min(time.Duration(len(clients))*announcementStep, maxAnnouncementTime, time.Duration(r.genesis.Message.Parameters.RotationIntervalNs)/8)
	for index, client := range clients {
		serving, current := r.node.GetServingState(), r.credentials.Load()
		hasLostKey := len(serving.Epoch.GetMemberKeys(r.self).StandbyKey) == 0 // M6.
		if hasLostKey || checkServingKeys(serving, current, time.Now()) != nil {
			return
		}
		client.sendBinding(cmp.Or(credentials, current), cmp.Or(key, serving.ActiveKey), true)
		if !sleepFor(ctx, time.Until(startTime.Add(duration*time.Duration(index+1)/time.Duration(len(clients))))) {
			return
		}
	}
}

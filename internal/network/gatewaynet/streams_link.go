//go:build streams

package gatewaynet

import (
	"bytes"
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/core/gateway"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newLinkConn(link *stripe.Link) *PacketConn {
	return &PacketConn{conn: link, getRoundTrip: link.GetRoundTrip}
}

// AcceptLink accepts the wire.LinkRequest that conn has carried.
func AcceptLink(conn *transport.Conn, stripes *stripe.Registry) *PacketConn {
	gatewaylink.AnswerRequest(conn, nil)
	conn.SetOptions(buildLinkOptions(maxBatchBytes))
	return newLinkConn(stripes.UpgradeAccepted(conn))
}

// serveLink is a gatewaylink.ServeFunc.
func (g *Gateway) serveLink(ctx context.Context, dialed *gatewaylink.Dialed, onLinked func()) error {
	// A step of the member list can exceed a batch.
	dialed.Base.SetOptions(buildLinkOptions(wire.MaxReplicaMessageBytes))
	link, member := newLinkConn(stripe.UpgradeDialed(dialed.Base, dialed.DialStripe)), dialed.Member
	defer context.AfterFunc(ctx, link.Close)()
	effects := &gateway.Effects{}
	g.core.SetLink(member, g.wrapSink(link), effects)
	effects.Flush()
	onLinked()
	defer func() {
		g.core.SetLink(member, nil, effects)
		effects.Flush()
		g.follower.RemoveLink(dialed)
	}()
	return link.ReceiveBatches(func(batch []channel.Packet) error {
		effects.Now = time.Now()
		defer effects.Flush()
		for _, packet := range batch {
			if packet.Kind != channel.MemberListPacket {
				g.core.HandleLinkPacket(member, packet, effects)
			} else if err := g.follower.ApplyStep(dialed, bytes.Clone(packet.Body)); err != nil {
				return err
			}
		}
		return nil
	})
}

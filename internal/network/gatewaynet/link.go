package gatewaynet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/core/gateway"
	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	linkDialTimeout    = 3 * time.Second
	minLinkRedialDelay = 10 * time.Millisecond
	maxLinkRedialDelay = 250 * time.Millisecond
	// A member's statement of its list counts while its link lasts.
	statementLifetime = 365 * 24 * time.Hour
)

var errLinkRefused = errors.New("the replica has refused the link")

func newLinkConn(link *stripe.Link) *PacketConn {
	return &PacketConn{conn: link, getRoundTrip: link.GetRoundTrip}
}

// AcceptLink answers the wire.LinkRequest that conn has carried. It returns nil if refusal is not.
func AcceptLink(conn *transport.Conn, stripes *stripe.Registry, refusal error) *PacketConn {
	if refusal != nil {
		_ = conn.Send(&wire.LinkResponse{Refusal: fmt.Sprintf("%.512q", refusal)}) // The connection ends anyway.
		return nil
	}
	_ = conn.Send(&wire.LinkResponse{IsAccepted: true}) // The first read finds a closed connection.
	conn.SetOptions(buildLinkOptions(maxBatchBytes))
	return newLinkConn(stripes.UpgradeAccepted(conn))
}

// maintainLink calls onSettled after each dial, and logs only the first failure and the first refusal of an outage.
func (g *Gateway) maintainLink(ctx context.Context, member int, onSettled func()) {
	defer onSettled()
	backoff, isReported := retry.Backoff{MinDelay: minLinkRedialDelay, MaxDelay: maxLinkRedialDelay}, false
	var wasRefused bool
	for ctx.Err() == nil {
		if members := g.config.GetMembers(); !members.IsRemoved(member) {
			startTime := time.Now()
			link, err := g.dialLink(ctx, members, member)
			if err == nil {
				if err = g.serveLink(ctx, link, members, member, onSettled); time.Since(startTime) > maxLinkRedialDelay {
					isReported = false
					backoff.Reset()
				}
			}
			if isRefused := errors.Is(err, errLinkRefused); (!isReported || isRefused && !wasRefused) && ctx.Err() == nil {
				isReported, wasRefused = true, isRefused
				g.config.Logger.Warn("the gateway has no link to a replica", "member", members.Members[member].Name, "error", err)
			}
		}
		onSettled()
		_ = backoff.Wait(ctx) // The loop checks ctx.
	}
}

func (g *Gateway) dialLink(ctx context.Context, members *membership.MemberList, member int) (*PacketConn, error) {
	entry, config := members.Members[member], transport.NewClientConfig(transport.LinkProtocol, members, member)
	dial := func(ctx context.Context, options transport.Options) (*transport.Conn, error) {
		return transport.Dial(ctx, cmp.Or(g.config.Addresses[entry.Name], entry.ClientAddress), config, options)
	}
	ctx, cancel := context.WithTimeout(ctx, linkDialTimeout)
	defer cancel()
	conn, err := dial(ctx, HostOptions)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	request := channel.Exporter(conn.GetExporterValue()).SignLink(g.config.ClusterID, g.config.GetCredential())
	request.MemberListVersion = members.Version
	_ = conn.Send(request) // The read finds a closed connection.
	var response wire.LinkResponse
	frame, err := conn.ReadFrame()
	if err = cmp.Or(err, wire.DecodeBounded(frame, &response)); err == nil && !response.IsAccepted {
		err = fmt.Errorf("%w: %.600q", errLinkRefused, response.Refusal)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	conn.SetOptions(buildLinkOptions(wire.MaxReplicaMessageBytes)) // A step of the member list can exceed a batch.
	return newLinkConn(stripe.UpgradeDialed(conn, dial)), nil
}

// serveLink takes the list that the link's request has named, and returns why the link has ended.
func (g *Gateway) serveLink(ctx context.Context, link *PacketConn, stated *membership.MemberList, member int, onLinked func()) error {
	defer context.AfterFunc(ctx, link.Close)()
	effects := &gateway.Effects{}
	g.core.SetLink(member, g.config.WrapSink(link), effects)
	effects.Flush()
	onLinked()
	defer func() {
		g.core.SetLink(member, nil, effects)
		effects.Flush()
		g.recordStatement(member, nil)
	}()
	return link.ReceiveBatches(func(batch []channel.Packet) error {
		effects.Now = time.Now()
		defer effects.Flush()
		for _, packet := range batch {
			if packet.Kind != channel.MemberListPacket {
				g.core.HandleLinkPacket(member, packet, effects)
				continue
			}
			step := &wire.MemberListStep{}
			err := wire.DecodeBounded(bytes.Clone(packet.Body), step)
			if err == nil {
				stated, err = stated.VerifyStep(g.config.ClusterID, step)
			}
			if err != nil {
				return fmt.Errorf("step of the member list: %w", err)
			}
			g.recordStatement(member, stated)
		}
		return nil
	})
}

// recordStatement takes nil for a link that has ended.
func (g *Gateway) recordStatement(member int, stated *membership.MemberList) {
	g.statementMutex.Lock()
	defer g.statementMutex.Unlock()
	now, current := time.Now(), g.config.GetMembers()
	g.statements[member] = quorum.MemberListStatement{Members: stated, NotAfter: now.Add(statementLifetime)}
	if chosen := quorum.ChooseMemberList(current, g.statements[:current.GetMemberCount()], now); chosen != current && g.config.OnMembersChange != nil {
		if err := g.config.OnMembersChange(chosen); err != nil {
			g.config.Logger.Warn("cannot save the member list", "version", chosen.Version, "error", err)
		}
	}
}

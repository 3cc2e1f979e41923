// Package gatewaylink opens and authenticates the links between a gateway and the members (G2), and follows the member
// list that those state (R7).
package gatewaylink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	dialTimeout    = 3 * time.Second
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	// maxStartDelay is how long the first hosts wait for the first dial of each member.
	maxStartDelay = 500 * time.Millisecond
	// memberPollInterval is the time within which a new member is dialed.
	memberPollInterval = 250 * time.Millisecond
	// maxRefusalRunes keeps a wire.LinkResponse below maxResponseBytes.
	maxRefusalRunes  = 512
	maxResponseBytes = 16 << 10
)

var errRefused = errors.New("the replica has refused the link")

// Config describes a gateway. Its functions must be safe for concurrent use.
type Config struct {
	ClusterID  wire.Digest
	OwnMember  int
	GetMembers func() *membership.MemberList
	// GetCredential returns a certificate of a gateway or of a replica's channel key.
	GetCredential func() membership.Credential
	// Addresses overrides the member list's client addresses, by company name.
	Addresses map[string]string
	// OnMembersChange, if set, takes each later list that f+1 voters state (R7). GetMembers must return it from then on.
	OnMembersChange func(*membership.MemberList) error
	Logger          *slog.Logger
}

// Dialed is a link that a member has accepted.
type Dialed struct {
	Member     int
	Base       *transport.Conn
	DialStripe stripe.DialFunc
	// StatedMembers is the list that the link's request has named, and after Follower.ApplyStep the member's.
	StatedMembers *membership.MemberList
}

// ServeFunc takes over link.Base, and calls onLinked once hosts can use it. It returns why the link has ended, which it
// must do when ctx ends.
type ServeFunc func(ctx context.Context, link *Dialed, onLinked func()) error

// MaintainLinks keeps a link to each member until ctx ends, and then waits for the calls of serve. It calls onStarted
// once, when the first dial of each member has ended, or after maxStartDelay.
func (c *Config) MaintainLinks(ctx context.Context, serve ServeFunc, onStarted func()) {
	var links, firstDials sync.WaitGroup
	defer links.Wait()
	linkCount := c.GetMembers().GetMemberCount()
	firstDials.Add(linkCount)
	for member := range linkCount {
		links.Go(func() { c.maintainLink(ctx, member, serve, sync.OnceFunc(firstDials.Done)) })
	}
	onStarted = sync.OnceFunc(onStarted)
	defer time.AfterFunc(maxStartDelay, onStarted).Stop()
	links.Go(func() {
		firstDials.Wait()
		onStarted()
	})
	for retry.SleepFor(ctx, memberPollInterval) {
		for ; linkCount < c.GetMembers().GetMemberCount(); linkCount++ {
			member := linkCount
			links.Go(func() { c.maintainLink(ctx, member, serve, func() {}) })
		}
	}
}

// maintainLink calls onSettled after each dial, and logs only the first failure and the first refusal of an outage.
func (c *Config) maintainLink(ctx context.Context, member int, serve ServeFunc, onSettled func()) {
	defer onSettled()
	backoff := retry.Backoff{MinDelay: minRedialDelay, MaxDelay: maxRedialDelay}
	var isReported, wasRefused bool
	for ctx.Err() == nil {
		if members := c.GetMembers(); !members.IsRemoved(member) {
			startTime := time.Now()
			link, err := c.dialLink(ctx, members, member)
			if err == nil {
				err = serve(ctx, link, onSettled)
			}
			if link != nil && time.Since(startTime) > maxRedialDelay {
				isReported = false
				backoff.Reset()
			}
			isRefused := errors.Is(err, errRefused)
			if isNews := !isReported || (isRefused && !wasRefused); isNews && ctx.Err() == nil {
				isReported, wasRefused = true, isRefused
				c.Logger.Warn("the gateway has no link to a replica", "member", members.Members[member].Name, "error", err)
			}
		}
		onSettled()
		_ = backoff.Wait(ctx) // The loop checks ctx.
	}
}

func (c *Config) dialLink(ctx context.Context, members *membership.MemberList, member int) (*Dialed, error) {
	entry, config := members.Members[member], transport.NewClientConfig(transport.LinkProtocol, members, member)
	dial := func(ctx context.Context, options transport.Options) (*transport.Conn, error) {
		return transport.Dial(ctx, cmp.Or(c.Addresses[entry.Name], entry.ClientAddress), config, options)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := dial(ctx, transport.Options{MaxFrameBytes: maxResponseBytes})
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	request := channel.Exporter(conn.GetExporterValue()).SignLink(c.ClusterID, c.GetCredential())
	request.MemberListVersion = members.Version
	_ = conn.Send(request) // The read finds a closed connection.
	var response wire.LinkResponse
	frame, err := conn.ReadFrame()
	if err = cmp.Or(err, wire.DecodeBounded(frame, &response)); err == nil && !response.IsAccepted {
		err = fmt.Errorf("%w: %.600q", errRefused, response.Refusal)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return &Dialed{Member: member, Base: conn, DialStripe: dial, StatedMembers: members}, nil
}

// AnswerRequest answers the wire.LinkRequest that conn has carried. It accepts the link if refusal is nil.
func AnswerRequest(conn *transport.Conn, refusal error) {
	response := &wire.LinkResponse{IsAccepted: refusal == nil}
	if refusal != nil {
		response.Refusal = fmt.Sprintf("%.*q", maxRefusalRunes, refusal)
	}
	_ = conn.Send(response) // The next read finds a closed connection.
}

// Package client reads and writes secrets in a Heptad cluster.
//
// A [Client] is one host's connections and caches, and a [Session] is one identity on it. Every
// answer is confirmed by a quorum of replicas, and values are encrypted before they leave the
// process. All methods are safe for concurrent use. They retry through failed replicas, key
// rotations and reconnects until their context ends, so give each context a deadline. A write that
// was sent ends after two minutes at the latest.
//
// A write that fails with [ErrOutcomeUnknown] may have been applied. After any other error but
// [ErrDeferred], it was not and never will be. A method of several writes that fails after one of them
// returns a [PartialWriteError], or another error that matches [ErrOutcomeUnknown].
package client

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// Options are the optional settings of a Client.
type Options struct {
	// ReplicaAddresses overrides the addresses of the member list, by company name.
	ReplicaAddresses map[string]string
	// GatewayAddresses lists up to 8 gateways of the company as HOST:PORT, the preferred one first.
	// Without any, the client uses the gateways that are embedded in the replicas.
	GatewayAddresses []string
	// OnTrustChange, if set, stores the trust after each change of the member list, as Trust.Save does.
	// It runs on a background goroutine, and its error is logged.
	OnTrustChange func(*Trust) error
	// HasDirectReads has no effect.
	//
	// Deprecated: Every read is answered directly by a quorum of replicas.
	HasDirectReads bool
	// Logger receives failed renewals and lost connections. Nil discards them.
	Logger *slog.Logger
}

// Statistics counts from the creation of a Client.
type Statistics struct {
	// HandshakeCount is the number of completed TLS handshakes with replicas.
	HandshakeCount uint64
	// ReadCount includes the data key checks of writes.
	ReadCount uint64
	// WidenedReadCount is the number of reads that were late, or were sent again.
	WidenedReadCount uint64
	// SecondRoundCount is always zero, because gateways run the rounds.
	SecondRoundCount uint64
	WriteCount       uint64
	// ResendCount is the number of times that a write was sent to all replicas again.
	ResendCount uint64

	// These count the replies that were rejected: for a result that its digest or proof does not cover,
	// an unknown epoch, a channel bound to a key that is not active, or a wrong signature.
	MalformedReplyCount, WrongEpochReplyCount, InactiveKeyReplyCount, InvalidSignatureReplyCount uint64
	// OutvotedReadReplyCount is the number of answers to CheckMembers that differed from the accepted one.
	// OutvotedWriteReplyCount is always zero, because a gateway forwards only a quorum's replies.
	OutvotedReadReplyCount, OutvotedWriteReplyCount uint64
	// UnconfirmedReadCount is the number of times that a read discarded valid replies because fewer
	// than a quorum matched.
	UnconfirmedReadCount uint64
	// These count the connections that were closed because the server did not prove to be the member:
	// in the TLS handshake, or in a binding.
	UntrustedServerCount, InvalidBindingCount uint64
	// ForgedRecordCount is the number of records from replicas that a gateway altered.
	ForgedRecordCount uint64
}

// Client holds a connection to a gateway, a channel to each replica through it, and a cache of data keys. All its
// sessions share those.
type Client struct {
	trust    *Trust
	logger   *slog.Logger
	pool     *connpool.Pool
	dataKeys *dataKeyCache
	// abandonCallbacks ends the pool's wait for OnTrustChange.
	abandonCallbacks context.CancelFunc
	// protocolVersion is one that the cluster has reached, or 0.
	protocolVersion atomic.Uint32

	mutex    sync.Mutex
	sessions map[*Session]struct{} // Nil after Close.
	issuers  map[issuerName]*issuerapi.Caller
}

type issuerName struct{ company, address string }

// New returns a Client that connects at its first request.
func New(trust *Trust, options Options) (*Client, error) {
	if trust == nil || trust.getMembers == nil {
		return nil, fmt.Errorf("%w: trust must come from LoadTrust or ParseTrust", ErrInvalid)
	}
	for company, address := range options.ReplicaAddresses {
		if _, err := trust.findMember(company); err != nil {
			return nil, err
		}
		if err := config.CheckAddress(address); err != nil {
			return nil, fmt.Errorf("%w: replica address of %s: %w", ErrInvalid, company, err)
		}
	}
	if len(options.GatewayAddresses) > 0 {
		if err := config.AddressList(options.GatewayAddresses).CheckAddresses(); err != nil {
			return nil, fmt.Errorf("%w: GatewayAddresses: %w", ErrInvalid, err)
		}
	}
	logger := options.Logger
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	ownTrust := &Trust{clusterID: trust.clusterID, company: trust.company}
	poolConfig := connpool.Config{ClusterID: trust.clusterID, Members: trust.getMembers(), Addresses: options.ReplicaAddresses, Logger: logger}
	poolConfig.GatewayAddresses = slices.Clone(options.GatewayAddresses)
	callbackContext, abandonCallbacks := context.WithCancel(context.Background())
	if options.OnTrustChange != nil {
		poolConfig.OnMembersChange = func(*membership.MemberList) error {
			done := make(chan error, 1)
			go func() { done <- options.OnTrustChange(ownTrust) }()
			select {
			case err := <-done:
				return err
			case <-callbackContext.Done(): // Pool.Close waits for this function, and the callback may have called it.
				return ErrClosed
			}
		}
	}
	pool := connpool.NewPool(poolConfig)
	ownTrust.getMembers = pool.GetMembers
	return &Client{
		trust:            ownTrust,
		logger:           logger,
		pool:             pool,
		dataKeys:         newDataKeyCache(),
		abandonCallbacks: abandonCallbacks,
		sessions:         map[*Session]struct{}{},
		issuers:          map[issuerName]*issuerapi.Caller{},
	}, nil
}

// Close closes the client's sessions and connections. It waits up to 4 s for renewals and callbacks in
// progress. It may be repeated.
func (c *Client) Close() error {
	c.mutex.Lock()
	sessions := slices.Collect(maps.Keys(c.sessions))
	issuers := slices.Collect(maps.Values(c.issuers))
	c.sessions, c.issuers = nil, nil
	c.mutex.Unlock()
	for _, session := range sessions {
		session.renewer.stop()
	}
	deadline := time.Now().Add(closeTimeout)
	defer time.AfterFunc(closeTimeout, c.abandonCallbacks).Stop()
	c.pool.Close()
	for _, session := range sessions {
		session.renewer.waitForRenewal(deadline)
	}
	for _, issuer := range issuers {
		issuer.Close()
	}
	return nil
}

// Reconnect closes the connections to the replicas, as is useful after a change of network. Requests
// and watches continue on new ones.
func (c *Client) Reconnect() { c.pool.CloseConnections() }

// GetTrust returns the cluster that the client trusts. It follows the member list.
func (c *Client) GetTrust() *Trust { return c.trust }

// GetStatistics returns the client's counters.
func (c *Client) GetStatistics() Statistics { return Statistics(c.pool.GetStatistics()) }

// MemberCounters counts what a Client has seen of one member. A correct replica can be late, but is never
// outvoted or forged, however far it lags and whatever a relay does to its answers.
type MemberCounters struct {
	Name string
	// OutvotedCount is the number of its answers that a quorum's answers for the same state contradict.
	OutvotedCount uint64
	// ForgedCount is the number of replies on its own connection with a wrong digest, proof or signature.
	ForgedCount uint64
	// LateCount is the number of frames that it left unanswered beyond their timeout, or refused in CheckMembers.
	LateCount uint64
}

// GetMemberCounters returns one entry per member, in the order of the member list.
func (c *Client) GetMemberCounters() (counters []MemberCounters) {
	for _, member := range c.pool.GetMemberCounters() {
		counters = append(counters, MemberCounters(member))
	}
	return counters
}

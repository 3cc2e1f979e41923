// Package service holds what the parts of a replica that face clients share: their view of the node, the credentials
// of bindings, counters, and the causes of refusals. It has no I/O, clock or goroutine.
package service

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Node is the concurrent part of *node.Node, which documents the methods.
type Node interface {
	membership.ChainVerifier
	evaluation.Node
	AdmitRequest(encoded []byte, now time.Time) node.Admission
	GetExecutedSequence() uint64
	Read(reader *membership.Identity, query *wire.Query, sequence uint64, includesResult bool) (*wire.ReadAnswer, error)
}

// Credentials are the keys that bind connections, apart from the active signing key.
type Credentials struct {
	Channel membership.Credential
	// PeerSigning binds peer connections and never enters the log, so no epoch retires it (K4).
	PeerSigning membership.Credential
	NotAfter    time.Time
}

// CheckServing returns why the replica cannot bind a client's channel at now, if it cannot.
func (c *Credentials) CheckServing(serving *node.ServingState, now time.Time) error {
	if serving.ActiveKey == nil {
		return node.ErrNotServing
	}
	if now.After(serving.ActiveKey.NotAfter) || now.After(c.NotAfter) {
		return ErrCertificateExpired
	}
	return nil
}

// Counters count from the start of a server, except SessionCount, which is the number of open sessions.
type Counters struct {
	// DiskReadCount counts the queries that have waited for the disk apart from the workers.
	DiskReadCount atomic.Uint64
	// InvalidTagCount counts the rows that were rejected for their tags (Q1).
	InvalidTagCount atomic.Uint64

	ReadCount, WriteCount, ResumedSessionCount atomic.Uint64
	SessionCount                               atomic.Int64
}

// FinishedRequest describes reads or writes that a server has answered, or refused after accepting them.
type FinishedRequest struct {
	// Member is the company of the channel's first session.
	Member  int
	IsWrite bool
	// Refusal is 0 for an answer.
	Refusal wire.RefusalReason
	// Duration ends at the start of the turn that queued the reply.
	Duration time.Duration
}

// ReadLocally evaluates a query in the latest state, for the replica's own use.
func ReadLocally(source Node, reader *membership.Identity, query *wire.Query) (*wire.QueryResult, error) {
	answer, err := source.Read(reader, query, mvcc.Latest, true)
	if err != nil {
		return nil, err
	}
	return wire.DecodeQueryResult(answer.Result)
}

// IsRevoked reports whether the latest state revokes identity. It returns false with any error.
func IsRevoked(source Node, identity *membership.Identity) (bool, error) {
	latest, err := source.Read(identity, &wire.Query{}, mvcc.Latest, false)
	return latest.GetIsReaderRevoked(), err
}

// CheckAdmitted returns ErrSessionNotAdmitted if the latest state revokes identity, or why that cannot be read.
func CheckAdmitted(source Node, identity *membership.Identity) error {
	isRevoked, err := IsRevoked(source, identity)
	if isRevoked {
		return fmt.Errorf("%w: %w", ErrSessionNotAdmitted, state.ErrRevoked)
	}
	return err
}

// VerifyIssuer returns the issuer that check names, without a look at revocations (R10).
func VerifyIssuer(
	genesis *membership.Genesis, source Node, check *wire.IssuerCheck, now time.Time,
) (*membership.Identity, error) {
	if clusterID, err := wire.ParseDigest(check.GetClusterId()); err != nil || clusterID != genesis.ClusterID {
		if err == nil && genesis.Restore != nil && slices.Contains(genesis.Restore.Plan.ListEarlierClusterIDs(), clusterID) {
			return nil, fmt.Errorf("%w: restored as cluster %s", ErrHistoryChanged, genesis.ClusterID)
		}
		return nil, fmt.Errorf("%w: this replica serves cluster %s", ErrInvalidMessage, genesis.ClusterID)
	}
	issuer, err := source.VerifyChain(check.GetChain(), now, pki.RoleIssuer)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSessionNotAdmitted, err)
	}
	return issuer, nil
}

// ExplainInvalidProof returns ErrHistoryChanged if a session's proof is valid in a cluster from which this one was
// restored, and otherwise cause.
func ExplainInvalidProof(genesis *membership.Genesis, cause error, isValidIn func(clusterID wire.Digest) bool) error {
	if genesis.Restore == nil || !slices.ContainsFunc(genesis.Restore.Plan.ListEarlierClusterIDs(), isValidIn) {
		return cause
	}
	return fmt.Errorf("%w: restored to sequence %d as cluster %s",
		ErrHistoryChanged, genesis.Restore.Plan.Sequence, genesis.ClusterID)
}

package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// MaxEscrowValueBytes bounds an escrowed value.
const MaxEscrowValueBytes = escrow.MaxValueBytes

// EscrowPolicy says who decides on the release, replacement and destruction of an escrowed secret.
type EscrowPolicy struct {
	// ApprovalCount is the number of companies that must approve a request. It is at least 2.
	ApprovalCount int `json:"approval_count"`
	// Delay runs from the last required approval to the decision. Approvers can still refuse meanwhile.
	Delay time.Duration `json:"delay_ns"`
	// Approvers and Requesters name companies. An empty list stands for every voting member, also a later one.
	Approvers  []string `json:"approvers"`
	Requesters []string `json:"requesters"`
}

// EscrowSecret describes the current version of an escrowed secret.
type EscrowSecret struct {
	Name      string       `json:"name"`
	Version   uint64       `json:"version"`
	Author    string       `json:"author"`
	CreatedAt time.Time    `json:"created_at"`
	Policy    EscrowPolicy `json:"policy"`
	// Threshold is the number of the Holders' shares that decrypt the value.
	Threshold int      `json:"threshold"`
	Holders   []string `json:"holders"`
	// ReleasedTo names the companies to which this version has been released.
	ReleasedTo []string `json:"released_to,omitempty"`
	// IsWeakened reports that RemovedHolders or RekeyedHolders is not empty. The remedy is a new value.
	IsWeakened bool `json:"is_weakened"`
	// RemovedHolders are no longer members, and keep their shares.
	RemovedHolders []string `json:"removed_holders,omitempty"`
	// RekeyedHolders have replaced the wrapping key to which their share is encrypted. Whoever has that key has the share.
	RekeyedHolders []string `json:"rekeyed_holders,omitempty"`
	// The issuers of InvalidHolders cannot open their shares, and those of UnreportedHolders have not tried yet.
	InvalidHolders    []string `json:"invalid_holders,omitempty"`
	UnreportedHolders []string `json:"unreported_holders,omitempty"`
}

// EscrowList is the result of ListEscrow.
type EscrowList struct {
	// Secrets is sorted by name.
	Secrets []EscrowSecret `json:"secrets"`
	// Requests has those that have not expired, oldest first.
	Requests []EscrowRequest `json:"requests"`
}

// PutEscrow creates a secret that no company can read alone. Its key is split among the members' issuers, which release
// their shares only after a request has the approvals of policy. name has the form of a key of the session's company,
// but is independent of keys, namespaces and grants. It returns ErrConflict if the secret exists. Like every escrow
// method, it needs an operator and protocol version 3.
func (s *Session) PutEscrow(ctx context.Context, name string, value []byte, policy EscrowPolicy) (WriteResult, error) {
	answer, err := s.readEscrowName(ctx, name)
	if err != nil {
		return WriteResult{}, err
	}
	if len(answer.Result.Escrow.GetSecrets()) > 0 {
		return WriteResult{}, fmt.Errorf("%s: %w: the escrowed secret exists, and its replacement needs approvals",
			name, ErrConflict)
	}
	version, err := s.encryptEscrowValue(answer, name, value, policy)
	if err != nil {
		return WriteResult{}, err
	}
	result, err := s.writeEscrow(ctx, name, &wire.EscrowOperation{Kind: &wire.EscrowOperation_Create{Create: version}})
	if errors.Is(err, ErrDenied) {
		err = fmt.Errorf("%w: the name must start with %s/", err, s.company)
	} else if err == nil {
		result.Version = answer.Result.Escrow.GetNextVersion()
	}
	return result, err
}

// encryptEscrowValue takes the result of readEscrowName. It verifies each wrapping key against its company's root.
func (s *Session) encryptEscrowValue(answer connpool.ReadResult, name string, value []byte, policy EscrowPolicy,
) (*wire.EscrowVersion, error) {
	members, result := answer.Epoch.MemberList, answer.Result.Escrow
	header := &wire.EscrowHeader{
		OriginClusterId: result.GetOriginClusterId(), Name: name, Version: result.GetNextVersion(),
		Policy: policy.encode(), Threshold: uint32(escrow.ComputeThreshold(members)),
	}
	if err := escrow.CheckPolicy(header.Policy, members); err != nil {
		return nil, newInvalidError(err)
	}
	for _, recipient := range answer.Result.WrappingKeys {
		owner := envelope.Recipient{Company: recipient.Company, Role: pki.RoleIssuer}
		if recipient.IsUnconfirmed || s.client.trust.verifyWrappingKey(owner, recipient.Key) != nil {
			return nil, fmt.Errorf("%s: %w: %s has no usable wrapping key, and must run `heptad company publish-keys`",
				name, ErrConflict, recipient.Company)
		}
		holder := &wire.EscrowHolder{Company: recipient.Company, PublicKey: recipient.Key.PublicKey}
		header.Holders = append(header.Holders, holder)
	}
	version, err := escrow.EncryptValue(rand.Reader, header, value)
	if err != nil {
		return nil, newInvalidError(err)
	}
	return version, nil
}

func (p EscrowPolicy) encode() *wire.EscrowPolicy {
	sortNames := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	return &wire.EscrowPolicy{
		ApprovalCount: uint32(min(max(0, p.ApprovalCount), wire.MaxMemberCount+1)), DelayNs: int64(p.Delay),
		Approvers: sortNames(p.Approvers), Requesters: sortNames(p.Requesters),
	}
}

func convertEscrowPolicy(policy *wire.EscrowPolicy) EscrowPolicy {
	return EscrowPolicy{
		ApprovalCount: int(policy.ApprovalCount), Delay: time.Duration(policy.DelayNs),
		Approvers: append([]string{}, policy.Approvers...), Requesters: append([]string{}, policy.Requesters...),
	}
}

// GetEscrowSecret describes one secret, or returns ErrNotFound.
func (s *Session) GetEscrowSecret(ctx context.Context, name string) (EscrowSecret, error) {
	answer, secret, err := s.readEscrowSecret(ctx, name)
	if err != nil {
		return EscrowSecret{}, err
	}
	return describeEscrowSecret(secret, answer), nil
}

// ListEscrow describes the escrowed secrets and requests of all companies.
func (s *Session) ListEscrow(ctx context.Context) (EscrowList, error) {
	var catalog escrow.Catalog
	var answer connpool.ReadResult
	for hasMore := true; hasMore; hasMore = answer.Result.Escrow.GetHasMore() {
		query := catalog.BuildQuery().GetEscrow()
		query.IncludesWrappingKeys = true
		var err error
		if answer, err = s.readEscrow(ctx, "escrow", query); err != nil {
			return EscrowList{}, err
		}
		if err := catalog.ApplyPage(answer.Result.Escrow); err != nil {
			return EscrowList{}, err
		}
	}
	list, now := EscrowList{Secrets: []EscrowSecret{}, Requests: []EscrowRequest{}}, time.Now()
	catalog.RemoveExpired(now.UnixNano())
	for _, secret := range catalog.ListSecrets() {
		list.Secrets = append(list.Secrets, describeEscrowSecret(secret, answer))
	}
	for _, request := range catalog.ListRequests() {
		list.Requests = append(list.Requests, describeEscrowRequest(request, answer.Epoch.MemberList, now))
	}
	return list, nil
}

// describeEscrowSecret takes an answer with the wrapping keys.
func describeEscrowSecret(secret escrow.Secret, answer connpool.ReadResult) EscrowSecret {
	header := secret.Header
	described := EscrowSecret{
		Name: header.Name, Version: header.Version, Author: secret.Record.Author, Threshold: int(header.Threshold),
		CreatedAt: time.Unix(0, secret.Record.CreatedAtNs).UTC(), Policy: convertEscrowPolicy(header.Policy),
		RemovedHolders: header.ListRemovedHolders(answer.Epoch.MemberList), ReleasedTo: secret.Record.ReleasedTo,
	}
	for index, holder := range header.Holders {
		described.Holders = append(described.Holders, holder.Company)
		if slices.Contains(described.RemovedHolders, holder.Company) {
			continue
		}
		isCurrent := func(recipient *wire.Recipient) bool {
			return recipient.Company == holder.Company && bytes.Equal(recipient.Key.GetPublicKey(), holder.PublicKey)
		}
		if !slices.ContainsFunc(answer.Result.WrappingKeys, isCurrent) {
			described.RekeyedHolders = append(described.RekeyedHolders, holder.Company)
		}
		if report := secret.Record.Reports[index]; report == wire.EscrowReport_ESCROW_REPORT_NONE {
			described.UnreportedHolders = append(described.UnreportedHolders, holder.Company)
		} else if report != wire.EscrowReport_ESCROW_REPORT_VALID {
			described.InvalidHolders = append(described.InvalidHolders, holder.Company)
		}
	}
	described.IsWeakened = len(described.RemovedHolders)+len(described.RekeyedHolders) > 0
	return described
}

// readEscrowName returns the secret, if it exists, and what a writer needs for its next version.
func (s *Session) readEscrowName(ctx context.Context, name string) (connpool.ReadResult, error) {
	if _, err := operation.ParseKey(name); err != nil {
		return connpool.ReadResult{}, newInvalidError(err)
	}
	return s.readEscrow(ctx, name, &wire.EscrowQuery{
		Selector: &wire.EscrowQuery_Name{Name: name}, IncludesWrappingKeys: true,
	})
}

func (s *Session) readEscrowSecret(ctx context.Context, name string) (connpool.ReadResult, escrow.Secret, error) {
	answer, err := s.readEscrowName(ctx, name)
	if err != nil {
		return answer, escrow.Secret{}, err
	}
	if len(answer.Result.Escrow.GetSecrets()) == 0 {
		return answer, escrow.Secret{}, fmt.Errorf("escrowed secret %s: %w", name, ErrNotFound)
	}
	secret, err := escrow.DecodeSecret(answer.Result.Escrow.Secrets[0])
	return answer, secret, err
}

// readEscrow requires a valid query, which only an earlier protocol version answers with CODE_INVALID.
func (s *Session) readEscrow(ctx context.Context, subject string, query *wire.EscrowQuery,
) (connpool.ReadResult, error) {
	if !s.isOperator {
		return connpool.ReadResult{}, fmt.Errorf("%s: %w: escrow needs an operator", subject, ErrDenied)
	}
	answer, err := s.read(ctx, subject, &wire.Query{Kind: &wire.Query_Escrow{Escrow: query}})
	if errors.Is(err, ErrInvalid) {
		err = fmt.Errorf("%w: escrow needs protocol version 3; have q companies run `heptad proposal protocol 3`", err)
	}
	return answer, err
}

func (s *Session) writeEscrow(ctx context.Context, subject string, step *wire.EscrowOperation) (WriteResult, error) {
	result, err := s.writeOperations(ctx, subject, &wire.Operation{Kind: &wire.Operation_Escrow{Escrow: step}})
	switch {
	case errors.Is(err, limitErrors[wire.Code_CODE_LIMIT_EXCEEDED]):
		err = fmt.Errorf("%s: %w: a company has at most %d escrowed secrets, and %d requests that have not expired",
			subject, ErrInvalid, escrow.MaxSecretCount, escrow.MaxRequestCount)
	case errors.Is(err, ErrInvalid):
		err = fmt.Errorf("%w: compare this machine's clock with the log time in `heptad status`", err)
	case errors.Is(err, ErrConflict):
		err = fmt.Errorf("%w: the secret, the request or the member list has changed meanwhile", err)
	}
	return result, err
}

package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// accessOpening is an operation that makes company a recipient of a namespace's data keys, if that has
// one of grantees that is not blocked.
type accessOpening struct {
	company string
	// grantees is sorted.
	grantees   []string
	isNewGrant bool
	// wraps is the operation's field for the company's wraps.
	wraps *[]*wire.KeyWrap
}

// writeAccessChange commits operations, with wraps for each company that becomes a recipient. record has
// the blocks that hold afterwards. Even a rejected write shows its wraps to every replica, so this sends
// none that the state machine is sure to refuse or ignore (S3).
func (s *Session) writeAccessChange(ctx context.Context, namespace string, record *wire.Namespace, operations []*wire.Operation, openings []accessOpening) (WriteResult, error) {
	if owner, _ := operation.ParseNamespace(namespace); owner.Company != s.company || !s.isOperator {
		return WriteResult{}, fmt.Errorf("%s: %w: only an operator of %s can grant access", namespace, ErrDenied, owner.Company)
	}
	var newGrantees []string
	for _, opening := range openings {
		if opening.isNewGrant {
			newGrantees = append(newGrantees, opening.grantees...)
		}
	}
	wrapper, current := &versionWrapper{session: s, namespace: namespace, getKeys: s.getDataKeys}, record.GetDataKeyStatus().GetVersion()
	var destinations []*[]*wire.KeyWrap
	for _, opening := range openings {
		members := s.client.trust.getMembers()
		member := members.FindMember(opening.company)
		if opening.isNewGrant && !members.IsVoter(member) {
			return WriteResult{}, fmt.Errorf("%s: %w: company %s is not a voting member", namespace, ErrInvalid, opening.company)
		}
		isCompany := func(recipient *wire.Recipient) bool { return recipient.Company == opening.company }
		if current == 0 || !members.IsVoter(member) || slices.ContainsFunc(record.Recipients, isCompany) || slices.ContainsFunc(wrapper.recipients, isCompany) ||
			!operation.HasUnblockedPrincipal(members.Members[member].TrustDomain, slices.Values(opening.grantees), record.BlockedPrincipals) {
			continue
		}
		recipient, err := s.readIssuerRecipient(ctx, &wire.WrappingKeysQuery{Company: opening.company, Grantees: newGrantees})
		if err != nil {
			return WriteResult{}, err
		}
		wrapper.recipients, destinations = append(wrapper.recipients, recipient), append(destinations, opening.wraps)
	}
	if len(destinations) == 0 {
		return s.writeOperations(ctx, namespace, operations...)
	}
	return wrapper.writeFirstGrants(ctx, operations, destinations, current)
}

func (s *Session) readIssuerRecipient(ctx context.Context, query *wire.WrappingKeysQuery) (*wire.Recipient, error) {
	answer, err := s.read(ctx, "grant to "+query.Company, &wire.Query{Kind: &wire.Query_WrappingKeys{WrappingKeys: query}})
	if err != nil {
		return nil, err
	}
	for _, recipient := range answer.Result.WrappingKeys {
		if recipient.Company == query.Company && !recipient.IsRecovery {
			return recipient, nil
		}
	}
	return nil, fmt.Errorf("%w: the issuer of %s has no wrapping key", ErrDataKey, query.Company)
}

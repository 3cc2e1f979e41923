package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// accessOpening is an operation that makes company a recipient of a namespace's data keys, if that has
// one of grantees that is not blocked.
type accessOpening struct {
	company string
	// grantees is sorted.
	grantees   []string
	isNewGrant bool
}

// writeAccessChange commits operations, and then the wraps for each company that has become a recipient. Even a
// rejected write shows its wraps to every replica, so none is sent before its grant is saved (S3). prepareOpenings
// leaves in record the blocks that hold afterwards.
func (s *Session) writeAccessChange(ctx context.Context, namespace string, batchTimeout time.Duration, operations []*wire.Operation, prepareOpenings func(record *wire.Namespace) []accessOpening) (WriteResult, error) {
	changeContext, cancel := applyOptionalTimeout(ctx, batchTimeout)
	defer cancel()
	record, err := s.readNamespace(changeContext, namespace)
	if err != nil {
		return WriteResult{}, err
	}
	openings := prepareOpenings(record)
	if !s.isOwnerOperator(namespace) {
		owner, _ := operation.ParseNamespace(namespace)
		return WriteResult{}, fmt.Errorf("%s: %w: only an operator of %s can grant access", namespace, ErrDenied, owner.Company)
	}
	if err := s.checkOpenings(changeContext, namespace, record, openings); err != nil {
		return WriteResult{}, err
	}
	result, err := s.writeOperations(changeContext, namespace, operations...)
	if err != nil {
		return result, err
	}
	wrapper := &versionWrapper{session: s, namespace: namespace, isGrant: true, batchTimeout: batchTimeout, isSelected: func(recipient *wire.Recipient) bool {
		return recipient.IsIncomplete && slices.ContainsFunc(openings, func(opening accessOpening) bool { return opening.company == recipient.Company })
	}}
	if err := wrapper.saveWraps(ctx); err != nil {
		return result, fmt.Errorf("%s: %w: the change is saved, but earlier values may be unreadable for the grantee; repeat it, or rewrap the namespace: %v", namespace, ErrOutcomeUnknown, err)
	}
	if wrapper.skippedCount > 0 {
		s.client.logger.Warn("the grant omits data key versions without a valid wrap", "namespace", namespace, "version_count", wrapper.skippedCount, "error", wrapper.firstSkipErr)
	}
	return result, nil
}

// checkOpenings fails before anything has changed if a grantee's company cannot have a grant, or if wraps
// will be needed and the issuer unwraps no key.
func (s *Session) checkOpenings(ctx context.Context, namespace string, record *wire.Namespace, openings []accessOpening) error {
	members, hasNewRecipient := s.client.trust.getMembers(), false
	for _, opening := range openings {
		member := members.FindMember(opening.company)
		if opening.isNewGrant && !members.IsVoter(member) {
			return fmt.Errorf("%s: %w: company %s is not a voting member", namespace, ErrInvalid, opening.company)
		}
		isCompany := func(recipient *wire.Recipient) bool { return recipient.Company == opening.company }
		hasNewRecipient = hasNewRecipient || members.IsVoter(member) && !slices.ContainsFunc(record.Recipients, isCompany) &&
			operation.HasUnblockedPrincipal(members.Members[member].TrustDomain, slices.Values(opening.grantees), record.BlockedPrincipals)
	}
	if current := record.GetDataKeyStatus().GetVersion(); hasNewRecipient && current > 0 {
		if _, err := s.getDataKeys(ctx, []issuerapi.DataKeyName{{Namespace: namespace, Version: current}}); !isWrapUnusable(err) {
			return err
		}
	}
	return nil
}

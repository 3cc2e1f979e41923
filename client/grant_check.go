package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

var errTooManyVersions = limitErrors[wire.Code_CODE_TOO_MANY_RETAINED_VERSIONS]

// checkGrantSupport returns ErrInvalid if the cluster's protocol version is too low for one of grants.
func (s *Session) checkGrantSupport(ctx context.Context, grants []*wire.Operation, batchTimeout time.Duration) error {
	hasList := slices.ContainsFunc(grants, func(grant *wire.Operation) bool {
		return Permission(grant.GetSetGrant().GetGrant().GetPermissions())&PermissionList != 0
	})
	switch {
	case hasList:
		return s.requireProtocolVersion(ctx, "the permission list", rules.Revision5.GetProtocolVersion(), batchTimeout)
	case len(grants) > 0:
		return s.requireProtocolVersion(ctx, "a grant", rules.MinServingProtocolVersion, batchTimeout)
	default:
		return nil
	}
}

// checkInnerGrant changes nothing, and returns the error that grants would meet after prepareScopes has created scope,
// a prefix or key, and saved its values again.
func (s *Session) checkInnerGrant(
	ctx context.Context, scope string, grants []*wire.Operation, companies []string, batchTimeout time.Duration,
) error {
	members := s.client.trust.getMembers()
	for _, company := range companies {
		if !members.IsVoter(members.FindMember(company)) {
			return newNonVoterError(scope, company)
		}
	}
	check := &reencryption{
		session: s, scope: scope, batchTimeout: batchTimeout, retries: connpool.NewRetryGate(), isDryRun: true,
	}
	isNewScope := false
	if err := check.runBatch(ctx, func(ctx context.Context) error {
		_, err := s.readNamespace(ctx, scope)
		isNewScope = errors.Is(err, ErrNotFound)
		return s.executeDryRun(ctx, scope, slices.Concat([]*wire.Operation{buildScopeCreation(scope)}, grants))
	}); err != nil || !isNewScope {
		return err
	}
	return check.saveValues(ctx)
}

// executeDryRun has the cluster execute operations on scope and undo them, because a false condition follows them.
// Only execution knows all reasons to refuse a grant, such as a revocation or a full list. It checks quotas only
// after a transaction's last operation, so a dry run misses those.
func (s *Session) executeDryRun(ctx context.Context, scope string, operations []*wire.Operation) error {
	name, _ := operation.ParseScope(scope)
	never := NewVersionCondition(name.Namespace+"/-", math.MaxUint64)
	transaction := &wire.Transaction{Operations: slices.Concat(operations, []*wire.Operation{never.buildCondition()})}
	_, recorded, err := s.submitUntrackedRequest(ctx, connpool.Payload{Transaction: wire.Encode(transaction)})
	if err != nil || int(recorded.FailedOperationIndex) >= len(operations) {
		return err
	}
	return convertCode(recorded.Code, describeAccessOperation(operations[recorded.FailedOperationIndex]))
}

// checkRoomForCopies returns an error if a key of results cannot have another version.
func (s *Session) checkRoomForCopies(ctx context.Context, results []*encryptedResult) error {
	var keys []string
	for _, result := range results {
		if result.CurrentVersion >= wire.MaxVersionCount {
			keys = append(keys, result.Key)
		}
	}
	return runForScopes(ctx, keys, func(ctx context.Context, key string) error {
		metadata, err := s.GetMetadata(ctx, key)
		switch {
		case errors.Is(err, ErrNotFound):
			return nil
		case len(metadata.Versions) >= wire.MaxVersionCount:
			return fmt.Errorf("%s: %w", key, errTooManyVersions)
		default:
			return err
		}
	})
}

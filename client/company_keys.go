package client

import (
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// PublishWrappingKeys makes writers use the wrapping keys in description, the content of the company's
// company.json, for all later data keys. It needs an operator.
func (s *Session) PublishWrappingKeys(ctx context.Context, description []byte) (WriteResult, error) {
	entry, err := parseCompanyEntry(description)
	if err != nil {
		return WriteResult{}, err
	}
	publish := &wire.PublishWrappingKeys{IssuerKey: entry.IssuerWrappingKey, RecoveryKey: entry.RecoveryWrappingKey}
	return s.writeOperations(ctx, "wrapping keys of "+s.company, &wire.Operation{Kind: &wire.Operation_PublishWrappingKeys{PublishWrappingKeys: publish}})
}

// RewrapDataKeys wraps every version of a namespace's data key to the current wrapping keys of all its
// recipients, and returns the number of versions that it saved, also with an error. It needs an operator of a
// recipient. The keys come from the session's issuer or, for the owner, from recoveryKey: the content of its recovery key file.
// If some versions cannot be unwrapped, or a company must publish its keys first, it wraps the others and returns
// ErrDataKey. It returns ErrInvalid and writes nothing if the published key of the session's company is not its
// issuer's current one. The owner's rewrap of a namespace without recoveryKey also completes its interrupted unblocks.
func (s *Session) RewrapDataKeys(ctx context.Context, namespace string, recoveryKey []byte) (versionCount uint64, err error) {
	return s.RewrapDataKeysWithTimeout(ctx, namespace, recoveryKey, 0)
}

// RewrapDataKeysWithTimeout is RewrapDataKeys for a namespace whose total time is unknown: batchTimeout,
// if not 0, bounds each batch of up to 128 versions.
func (s *Session) RewrapDataKeysWithTimeout(ctx context.Context, namespace string, recoveryKey []byte, batchTimeout time.Duration) (versionCount uint64, err error) {
	wrapper := &versionWrapper{session: s, namespace: namespace, isSelected: func(*wire.Recipient) bool { return true }, batchTimeout: batchTimeout}
	if recoveryKey != nil {
		if wrapper.recoveryKeys, err = decodeRecoveryKeys(recoveryKey); err != nil {
			return 0, err
		}
	}
	return runWrites(ctx, func(ctx context.Context) (uint64, error) {
		err := wrapper.saveWraps(ctx)
		if wrapper.versionCount == 0 { // No batch was written.
			denialContext, cancel := applyOptionalTimeout(ctx, batchTimeout)
			defer cancel()
			err = s.recordDenial(denialContext, err, namespace, s.buildEmptyRepair(namespace))
		}
		if err == nil && wrapper.skippedCount > 0 {
			err = fmt.Errorf("%s: skipped %d of %d data key versions: %w",
				namespace, wrapper.skippedCount, wrapper.versionCount, wrapper.firstSkipErr)
		}
		// During a recovery, the issuer cannot unwrap the data keys of the inner scopes yet.
		if err == nil && recoveryKey == nil && !isInnerScope(namespace) && s.isOwnerOperator(namespace) {
			err = s.completeUnblocks(ctx, namespace, batchTimeout)
		}
		return wrapper.versionCount - wrapper.remainingCount - wrapper.skippedCount, err
	})
}

package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxConcurrentKeyFetches lets a batch of versions take a few round trips.
	maxConcurrentKeyFetches = 32
	// unwrapRequestCount is what one version costs, besides a digest per recipient: its commitment and the issuer's read.
	unwrapRequestCount = 2
)

// versionWrapper wraps existing versions of a namespace's data key to recipients (S3).
type versionWrapper struct {
	session    *Session
	namespace  string
	isSelected func(*wire.Recipient) bool
	// recoveryKeys, if set, open the versions instead of the session's issuer.
	recoveryKeys envelope.PrivateWrappingKeys
	// isGrant lets a recipient count as complete although versions were skipped, of which the grant warns. A rewrap
	// may merely lack the right key, and must leave those versions to a repeated grant.
	isGrant bool
	// batchTimeout, if not 0, bounds each batch of versions.
	batchTimeout time.Duration

	// retries lets the reads wait for the company's request rate, which maxRequestsPerSecond holds once it is read.
	retries              connpool.RetryGate
	maxRequestsPerSecond uint64
	// The first batch lists the stored versions. No batch has covered the first remainingCount of them.
	versions                     []uint64
	versionCount, remainingCount uint64
	// incompleteCompanies lack wraps after a first grant, and every batch has included them.
	incompleteCompanies []string
	// A version without a valid wrap is skipped. Any writer can install one, and it must not make the
	// other versions unavailable.
	skippedCount uint64
	firstSkipErr error
	// recipientErr is that of a recipient without a usable wrapping key. The others still get their wraps.
	recipientErr error
}

// saveWraps stores the wraps of all versions, newest first, with one write for each batch.
func (w *versionWrapper) saveWraps(ctx context.Context) error {
	for w.retries = connpool.NewRetryGate(); ; {
		// A batch whose timeout has ended during a wait for the request rate is repeated.
		err := connpool.NewRetryGate().RunRequest(ctx, maxRateWait, ErrRateLimited, func() error { return w.saveBatch(ctx) })
		if !errors.Is(err, errStaleDataKey) && (err != nil || w.remainingCount == 0) {
			return cmp.Or(err, w.recipientErr)
		}
	}
}

// saveBatch reads the recipients anew, and its write fails with errStaleDataKey if they or their keys have changed since.
func (w *versionWrapper) saveBatch(ctx context.Context) error {
	// This read waits, outside the batch's timeout, for the request rate that earlier steps have exhausted.
	var record *wire.Namespace
	if err := runBatchWithinRate(ctx, w.retries, w.batchTimeout, func(ctx context.Context) (err error) {
		record, err = w.session.readNamespace(ctx, w.namespace)
		return err
	}); err != nil {
		return err
	}
	ctx, cancel := applyOptionalTimeout(ctx, w.batchTimeout)
	defer cancel()
	recipients := w.selectRecipients(record)
	if isFirstBatch := w.remainingCount == w.versionCount; isFirstBatch && len(recipients) > 0 {
		if err := w.listVersions(ctx); err != nil {
			return err
		}
	}
	if len(recipients) == 0 || w.versionCount == 0 {
		w.remainingCount = 0
		return w.saveRepair(ctx, &wire.RepairWraps{
			Namespace: w.namespace, AccessVersion: record.AccessVersion, CompletedCompanies: w.incompleteCompanies,
		})
	}
	batchSize, err := w.computeBatchSize(ctx, len(recipients))
	if err != nil {
		return err
	}
	batch := w.versions[w.remainingCount-batchSize : w.remainingCount]
	ids, keys, skipErr, err := w.getValidKeys(ctx, record.OriginClusterId, batch)
	if skipErr != nil || errors.Is(err, ErrDenied) { // Either is also the result for a version that was removed meanwhile.
		err = cmp.Or(w.checkVersionsStored(ctx, batch), err)
	}
	if err != nil {
		return err
	}
	repair := &wire.RepairWraps{Namespace: w.namespace, AccessVersion: record.AccessVersion}
	for _, recipient := range recipients {
		wraps, err := w.wrapKeys(recipient, ids, keys)
		if errors.Is(err, errUnusableWrappingKey) {
			w.recipientErr = err
			w.incompleteCompanies = slices.DeleteFunc(w.incompleteCompanies, func(company string) bool { return company == recipient.Company })
		} else if err != nil {
			return err
		} else if err := w.session.confirmOwnKey(ctx, w.namespace, recipient); err != nil {
			return err
		}
		isResumed := recipient.IsIncomplete && w.session.isOwnerOperator(w.namespace)
		if len(wraps) > 0 && (w.isGrant || isResumed) {
			if wraps, err = w.removeSavedWraps(ctx, recipient.Company, wraps); err != nil {
				return err
			}
		}
		repair.Wraps = append(repair.Wraps, wraps...)
	}
	if batchSize == w.remainingCount && (w.isGrant || w.firstSkipErr == nil && skipErr == nil) {
		repair.CompletedCompanies = w.incompleteCompanies
	}
	if err := w.saveRepair(ctx, repair); err != nil {
		return err
	}
	w.remainingCount -= batchSize
	w.skippedCount, w.firstSkipErr = w.skippedCount+batchSize-uint64(len(ids)), cmp.Or(w.firstSkipErr, skipErr)
	return nil
}

// saveRepair writes nothing for an empty repair.
func (w *versionWrapper) saveRepair(ctx context.Context, repair *wire.RepairWraps) (err error) {
	if len(repair.Wraps) > 0 || len(repair.CompletedCompanies) > 0 {
		_, err = w.session.writeOperations(ctx, w.namespace, &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: repair}})
	}
	return err
}

func (w *versionWrapper) readVersions(ctx context.Context) ([]uint64, error) {
	return operation.ListDataKeyVersions(w.namespace, func(query *wire.Query) (*wire.QueryResult, error) {
		answer, err := w.readWithinRate(ctx, query)
		return answer.Result, err
	})
}

func (w *versionWrapper) listVersions(ctx context.Context) (err error) {
	w.versions, err = w.readVersions(ctx)
	w.versionCount, w.remainingCount = uint64(len(w.versions)), uint64(len(w.versions))
	return err
}

// checkVersionsStored returns errStaleDataKey, after it has dropped the removed versions, if batch has one of those.
func (w *versionWrapper) checkVersionsStored(ctx context.Context, batch []uint64) error {
	stored, err := w.readVersions(ctx)
	isRemoved := func(version uint64) bool {
		_, isStored := slices.BinarySearch(stored, version)
		return !isStored
	}
	if err != nil || !slices.ContainsFunc(batch, isRemoved) {
		return err
	}
	w.versions = slices.DeleteFunc(w.versions[:w.remainingCount], isRemoved)
	w.versionCount -= w.remainingCount - uint64(len(w.versions))
	w.remainingCount = uint64(len(w.versions))
	return errStaleDataKey
}

// computeBatchSize fits a batch's reads into one second of the company's request rate, so that no quota makes it time out.
func (w *versionWrapper) computeBatchSize(ctx context.Context, recipientCount int) (uint64, error) {
	if w.maxRequestsPerSecond == 0 && w.remainingCount > 1 {
		answer, err := w.readWithinRate(ctx, &wire.Query{Kind: &wire.Query_Quota{Quota: &wire.QuotaQuery{}}})
		if err != nil {
			return 0, err
		}
		w.maxRequestsPerSecond = answer.Result.GetQuota().GetQuota().GetMaxRequestsPerSecond()
	}
	affordableCount := max(1, w.maxRequestsPerSecond/uint64(unwrapRequestCount+recipientCount))
	return min(w.remainingCount, issuerapi.MaxBatchSize, uint64(wire.MaxPageCount/recipientCount), affordableCount), nil
}

func (w *versionWrapper) readWithinRate(ctx context.Context, query *wire.Query) (answer connpool.ReadResult, err error) {
	err = w.retries.RunRequest(ctx, 0, ErrRateLimited, func() (err error) {
		answer, err = w.session.read(ctx, w.namespace, query)
		return err
	})
	return answer, err
}

// removeSavedWraps lets a repeated first grant continue where it was interrupted. Wraps are deterministic, and
// execution would ignore one that equals the original.
func (w *versionWrapper) removeSavedWraps(ctx context.Context, company string, wraps []*wire.KeyWrap) (missing []*wire.KeyWrap, err error) {
	query := &wire.WrapDigestsQuery{Namespace: w.namespace, Company: company}
	for _, wrap := range wraps {
		query.Versions = append(query.Versions, wrap.DataKeyVersion)
	}
	answer, err := w.readWithinRate(ctx, &wire.Query{Kind: &wire.Query_WrapDigests{WrapDigests: query}})
	if err != nil {
		return nil, err
	}
	if count := len(answer.Result.WrapDigests); count != len(wraps) {
		return nil, fmt.Errorf("%s: the cluster returned %d wrap digests, expected %d", w.namespace, count, len(wraps))
	}
	for index, wrap := range wraps {
		if digest := sha256.Sum256(wrap.Ciphertext); !bytes.Equal(digest[:], answer.Result.WrapDigests[index]) {
			missing = append(missing, wrap)
		}
	}
	return missing, nil
}

// wrapKeys refuses a key that an earlier release may have reinstated, also the own one: an issuer with an outdated
// key file would confirm it.
func (w *versionWrapper) wrapKeys(recipient *wire.Recipient, ids []envelope.DataKeyID, keys []envelope.DataKey) ([]*wire.KeyWrap, error) {
	if recipient.IsUnconfirmed {
		return nil, newUnconfirmedKeyError(recipient.Company)
	}
	return w.session.client.trust.wrapDataKeys(recipient, ids, keys)
}

// selectRecipients returns the recipients of the next batch, and updates incompleteCompanies.
func (w *versionWrapper) selectRecipients(record *wire.Namespace) (recipients []*wire.Recipient) {
	isFirstBatch := w.remainingCount == w.versionCount
	var incompleteCompanies []string
	for _, recipient := range record.Recipients {
		if !w.isSelected(recipient) {
			continue
		}
		recipients = append(recipients, recipient)
		if recipient.IsIncomplete && (isFirstBatch || slices.Contains(w.incompleteCompanies, recipient.Company)) {
			incompleteCompanies = append(incompleteCompanies, recipient.Company)
		}
	}
	w.incompleteCompanies = incompleteCompanies
	return recipients
}

// getValidKeys returns the versions that can be unwrapped, and the error of one that cannot.
func (w *versionWrapper) getValidKeys(ctx context.Context, originID []byte, versions []uint64) (validIDs []envelope.DataKeyID, validKeys []envelope.DataKey, skipErr, err error) {
	names := make([]issuerapi.DataKeyName, len(versions))
	ids, keys, errs := make([]envelope.DataKeyID, len(names)), make([]envelope.DataKey, len(names)), make([]error, len(names))
	for index := range names {
		names[index] = issuerapi.DataKeyName{Namespace: w.namespace, Version: versions[index]}
		if ids[index], err = buildDataKeyID(originID, names[index]); err != nil {
			return nil, nil, nil, err
		}
	}
	if w.recoveryKeys == nil {
		if keys, err := w.session.getDataKeys(ctx, names); !isWrapUnusable(err) {
			return ids, keys, nil, err
		}
	}
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(maxConcurrentKeyFetches)
	for index, id := range ids {
		fetches.Go(func() error {
			if keys[index], errs[index] = w.getKey(ctx, id); isWrapUnusable(errs[index]) {
				return nil
			}
			return errs[index]
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, nil, nil, err
	}
	for index, err := range errs {
		if err == nil {
			validIDs, validKeys = append(validIDs, ids[index]), append(validKeys, keys[index])
		}
	}
	return validIDs, validKeys, cmp.Or(errs...), nil
}

func (w *versionWrapper) getKey(ctx context.Context, id envelope.DataKeyID) (envelope.DataKey, error) {
	if w.recoveryKeys == nil {
		keys, err := w.session.getDataKeys(ctx, []issuerapi.DataKeyName{{Namespace: id.Namespace, Version: id.Version}})
		if err != nil {
			return envelope.DataKey{}, err
		}
		return keys[0], nil
	}
	query := &wire.WrapsQuery{Namespace: id.Namespace, DataKeyVersion: id.Version, IsRecovery: true}
	answer, err := w.readWithinRate(ctx, &wire.Query{Kind: &wire.Query_Wraps{Wraps: query}})
	if answer.Result.GetCode() == wire.Code_CODE_NOT_FOUND { // It was installed while the owner was removed.
		return envelope.DataKey{}, fmt.Errorf("%w: %w: version %d has no wrap to the recovery key; a grantee must rewrap it",
			ErrDataKey, issuerapi.ErrNotFound, id.Version)
	}
	if err != nil {
		return envelope.DataKey{}, err
	}
	key, err := w.recoveryKeys.UnwrapAny(id, envelope.Recipient{Company: w.session.company, Role: pki.RoleRecovery}, answer.Result.Wraps)
	if err != nil {
		return envelope.DataKey{}, errors.Join(fmt.Errorf("%w: the recovery key does not open it", ErrDataKey), err)
	}
	return key, nil
}

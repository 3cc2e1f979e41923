package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/envelope"
	"github.com/rivenmoor/heptad/internal/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

type dataKeySource func(ctx context.Context, names []issuerapi.DataKeyName) ([]envelope.DataKey, error)

// versionWrapper wraps existing versions of a namespace's data key to recipients (S3).
type versionWrapper struct {
	session    *Session
	namespace  string
	recipients []*wire.Recipient
	getKeys    dataKeySource

	// A version without a valid wrap is skipped. Any writer can install one, and it must not make the
	// other versions unavailable.
	skippedCount uint64
	firstSkipErr error
}

// getBatchSize returns the number of versions whose wraps fit in one request.
func (w *versionWrapper) getBatchSize() uint64 { return uint64(wire.MaxPageCount / len(w.recipients)) }

// wrapVersions returns, for each recipient, the wraps of the versions from first to last.
func (w *versionWrapper) wrapVersions(ctx context.Context, first, last uint64) ([][]*wire.KeyWrap, error) {
	var names []issuerapi.DataKeyName
	for version := first; version <= last; version++ {
		names = append(names, issuerapi.DataKeyName{Namespace: w.namespace, Version: version})
	}
	keys, err := w.getKeys(ctx, names)
	if errors.Is(err, envelope.ErrInvalidWrap) || errors.Is(err, issuerapi.ErrNotFound) {
		names, keys, err = w.getValidKeys(ctx, names)
	}
	wraps := make([][]*wire.KeyWrap, len(w.recipients))
	for index := 0; index < len(wraps) && err == nil; index++ {
		wraps[index], err = w.session.client.trust.wrapDataKeys(w.recipients[index], names, keys)
	}
	return wraps, err
}

func (w *versionWrapper) getValidKeys(ctx context.Context, names []issuerapi.DataKeyName) (validNames []issuerapi.DataKeyName, validKeys []envelope.DataKey, err error) {
	for _, name := range names {
		switch keys, err := w.getKeys(ctx, []issuerapi.DataKeyName{name}); {
		case errors.Is(err, envelope.ErrInvalidWrap) || errors.Is(err, issuerapi.ErrNotFound):
			w.skippedCount, w.firstSkipErr = w.skippedCount+1, cmp.Or(w.firstSkipErr, err)
		case err != nil:
			return nil, nil, err
		default:
			validNames, validKeys = append(validNames, name), append(validKeys, keys[0])
		}
	}
	return validNames, validKeys, nil
}

// saveWraps stores the wraps of the versions from 1 to last, with one write for each batch.
func (w *versionWrapper) saveWraps(ctx context.Context, last uint64) error {
	for first := uint64(1); first <= last; first += w.getBatchSize() {
		wraps, err := w.wrapVersions(ctx, first, min(last, first+w.getBatchSize()-1))
		if err != nil {
			return err
		}
		repair := &wire.RepairWraps{Namespace: w.namespace}
		for _, recipientWraps := range wraps {
			repair.Wraps = append(repair.Wraps, recipientWraps...)
		}
		if len(repair.Wraps) == 0 {
			continue
		}
		if _, err := w.session.writeOperations(ctx, w.namespace, &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: repair}}); err != nil {
			return err
		}
	}
	return nil
}

// writeFirstGrants commits operations, in which destinations names a field for each recipient. Those carry the
// newest versions up to current, and the older ones follow, so no wrap is sent ahead of its grant.
func (w *versionWrapper) writeFirstGrants(ctx context.Context, operations []*wire.Operation, destinations []*[]*wire.KeyWrap, current uint64) (WriteResult, error) {
	olderCount := current - min(current, w.getBatchSize())
	wraps, err := w.wrapVersions(ctx, olderCount+1, current)
	if err != nil {
		return WriteResult{}, err
	}
	if count := len(wraps[0]); count == 0 || wraps[0][count-1].DataKeyVersion != current {
		return WriteResult{}, fmt.Errorf("%s: the current data key, version %d, cannot be unwrapped: %w", w.namespace, current, w.firstSkipErr)
	}
	for index, destination := range destinations {
		*destination = wraps[index]
	}
	result, err := w.session.writeOperations(ctx, w.namespace, operations...)
	if err != nil {
		return result, err
	}
	if err := w.saveWraps(ctx, olderCount); err != nil {
		return result, fmt.Errorf("%s: %w: the grant is saved, but data key versions 1 to %d may lack wraps; rewrap the namespace: %v", w.namespace, ErrOutcomeUnknown, olderCount, err)
	}
	if w.skippedCount > 0 {
		w.session.client.logger.Warn("the grant omits data key versions without a valid wrap", "namespace", w.namespace, "version_count", w.skippedCount, "error", w.firstSkipErr)
	}
	return result, nil
}

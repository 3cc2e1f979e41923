package issuer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	minRecoveryRetryDelay = 100 * time.Millisecond
	maxRecoveryRetryDelay = time.Minute
)

// recoveryWrapper wraps the data keys of the company's namespaces to its published recovery key. A restore
// brings back the wraps of its source, which may open only with an earlier recovery key that is lost.
type recoveryWrapper struct {
	*service
	// A retry continues after the last complete namespace, and after the versions that were saved in the next.
	lastNamespace string
	savedVersions map[string]uint64
}

// repairRecoveryWraps completes one pass for the life of the data directory, or returns when ctx ends.
func (s *service) repairRecoveryWraps(ctx context.Context) {
	if marker, _ := s.store.getValue([]byte(recoveryWrapsKey)); marker != nil { // After an error, a second pass does no harm.
		return
	}
	wrapper := &recoveryWrapper{service: s, savedVersions: map[string]uint64{}}
	backoff := retry.Backoff{MinDelay: minRecoveryRetryDelay, MaxDelay: maxRecoveryRetryDelay}
	for {
		err := wrapper.wrapNamespaces(ctx)
		if err == nil {
			s.store.mutex.Lock()
			err = s.store.setValue([]byte(recoveryWrapsKey), []byte{1}, 0)
			s.store.mutex.Unlock()
		}
		if err == nil {
			s.logger.Info("the data keys from before the restore are wrapped to the recovery key")
			return
		}
		delay := backoff.AdvanceBound()
		if delay == maxRecoveryRetryDelay && ctx.Err() == nil {
			s.logger.Warn("cannot wrap the data keys from before the restore to the recovery key", "error", err)
		}
		if !retry.SleepFor(ctx, delay) {
			return
		}
	}
}

// readRecord returns a result with CODE_OK, or ErrNotFound, or another error.
func (w *recoveryWrapper) readRecord(ctx context.Context, query *wire.Query) (*wire.QueryResult, error) {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	result, err := w.readCluster(ctx, query)
	switch {
	case err != nil || result.GetCode() == wire.Code_CODE_OK:
		return result, err
	case result.GetCode() == wire.Code_CODE_NOT_FOUND:
		return nil, issuerapi.ErrNotFound
	default:
		return nil, fmt.Errorf("the cluster answered %s", result.GetCode())
	}
}

// readRecoveryKey accepts only a key under the root that the issuer started with.
func (w *recoveryWrapper) readRecoveryKey(ctx context.Context) (publicKey []byte, err error) {
	result, err := w.readRecord(ctx, &wire.Query{Kind: &wire.Query_WrappingKeys{WrappingKeys: &wire.WrappingKeysQuery{Company: w.settings.Company}}})
	if err != nil {
		return nil, err
	}
	var key *wire.WrappingKey
	for _, recipient := range result.WrappingKeys {
		if recipient.IsRecovery {
			key = recipient.Key
		}
	}
	if len(key.GetChain().GetCertificates()) != 1 {
		return nil, errors.New("the company has published no recovery key that its root has certified")
	}
	_, err = envelope.VerifyWrappingKey(w.members, w.member, pki.RoleRecovery, key, time.Now())
	return key.PublicKey, err
}

func (w *recoveryWrapper) wrapNamespaces(ctx context.Context) error {
	publicKey, err := w.readRecoveryKey(ctx)
	if err != nil {
		return err
	}
	for after := w.lastNamespace; ; {
		result, err := w.readRecord(ctx, &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: &wire.NamespaceListQuery{Company: w.settings.Company, After: after, IncludesScopes: true}}})
		if err != nil {
			return err
		}
		for _, namespace := range result.List.GetNames() {
			if err := w.wrapVersions(ctx, namespace, publicKey); err != nil {
				return fmt.Errorf("namespace=%s: %w", namespace, err)
			}
			w.lastNamespace = namespace
		}
		if after = result.List.GetNextAfter(); after == "" {
			return nil
		}
	}
}

// wrapVersions skips a version that the issuer cannot open. Only `heptad company rewrap` can repair that.
func (w *recoveryWrapper) wrapVersions(ctx context.Context, namespace string, publicKey []byte) error {
	company, repair := w.settings.Company, &wire.RepairWraps{Namespace: namespace}
	versions, err := operation.ListDataKeyVersions(namespace, func(query *wire.Query) (*wire.QueryResult, error) {
		return w.readRecord(ctx, query)
	})
	if err != nil {
		return err
	}
	for index, version := range versions {
		if version <= w.savedVersions[namespace] {
			continue
		}
		result, err := w.readRecord(ctx, &wire.Query{Kind: &wire.Query_Wraps{Wraps: &wire.WrapsQuery{Namespace: namespace, DataKeyVersion: version}}})
		if err != nil && !errors.Is(err, issuerapi.ErrNotFound) {
			return err
		}
		id := envelope.DataKeyID{ClusterID: w.originID, Namespace: namespace, Version: version}
		if key, err := w.wrappingKeys.UnwrapAny(id, envelope.Recipient{Company: company, Role: pki.RoleIssuer}, result.GetWraps()); err == nil {
			ciphertext, err := envelope.WrapDataKey(id, key, envelope.Recipient{Company: company, Role: pki.RoleRecovery}, publicKey)
			if err != nil {
				return err
			}
			repair.Wraps = append(repair.Wraps, &wire.KeyWrap{DataKeyVersion: version, Company: company, IsRecovery: true, Ciphertext: ciphertext})
		}
		if len(repair.Wraps) == issuerapi.MaxBatchSize || (index == len(versions)-1 && len(repair.Wraps) > 0) {
			if _, err := w.writeCluster(ctx, []*wire.Operation{{Kind: &wire.Operation_RepairWraps{RepairWraps: repair}}}); err != nil {
				return err
			}
			w.savedVersions[namespace], repair.Wraps = version, nil
		}
	}
	return nil
}

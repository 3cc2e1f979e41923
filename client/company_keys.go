package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/envelope"
	"github.com/rivenmoor/heptad/internal/issuerapi"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// RevokeCertificate permanently revokes the key of a certificate of the session's company, and every other key
// in its series of renewals. For a CA, that covers all that it has signed and their renewals. It needs an operator.
func (s *Session) RevokeCertificate(ctx context.Context, certificate *x509.Certificate) (WriteResult, error) {
	if certificate == nil || len(certificate.URIs) != 1 && !certificate.IsCA {
		return WriteResult{}, fmt.Errorf("%w: expected a CA, or a certificate with one SPIFFE ID", ErrInvalid)
	}
	name := certificate.Subject.String()
	if len(certificate.URIs) == 1 { // An external CA may have none.
		name = certificate.URIs[0].String()
		if company, _ := s.client.trust.findCompany(certificate.URIs[0].Host); company != s.company {
			return WriteResult{}, fmt.Errorf("%w: the certificate of %s does not belong to %s", ErrDenied, name, s.company)
		}
	}
	var operations []*wire.Operation
	for _, fingerprint := range slices.Compact([]wire.Digest{pki.ComputeFingerprint(certificate), pki.GetFirstKeyFingerprint(certificate)}) {
		revoke := &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: fingerprint[:]}}
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})
	}
	return s.writeOperations(ctx, "certificate of "+name, operations...)
}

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
// recipients, and returns the number of versions. It needs an operator of a recipient. The keys come
// from the session's issuer or, for the owner, from recoveryKey: the content of its recovery key file.
// If some versions cannot be unwrapped, it wraps the others and returns ErrDataKey.
func (s *Session) RewrapDataKeys(ctx context.Context, namespace string, recoveryKey []byte) (versionCount uint64, err error) {
	getKeys := s.getDataKeys
	if recoveryKey != nil {
		privateKeys, err := envelope.DecodePrivateWrappingKeys(recoveryKey)
		if err != nil {
			return 0, fmt.Errorf("%w: recovery key: %w", ErrInvalid, err)
		}
		getKeys = func(ctx context.Context, names []issuerapi.DataKeyName) ([]envelope.DataKey, error) {
			return s.recoverDataKeys(ctx, names, privateKeys)
		}
	}
	record, err := s.readNamespace(ctx, namespace)
	if err != nil {
		return 0, err
	}
	wrapper, current := &versionWrapper{session: s, namespace: namespace, recipients: record.Recipients, getKeys: getKeys}, record.GetDataKeyStatus().GetVersion()
	if err := wrapper.saveWraps(ctx, current); err != nil {
		return 0, err
	}
	if wrapper.skippedCount > 0 {
		err = fmt.Errorf("%s: skipped %d of %d data key versions: %w", namespace, wrapper.skippedCount, current, wrapper.firstSkipErr)
	}
	return current - wrapper.skippedCount, err
}

func (s *Session) recoverDataKeys(ctx context.Context, names []issuerapi.DataKeyName, privateKeys envelope.PrivateWrappingKeys) ([]envelope.DataKey, error) {
	keys := make([]envelope.DataKey, len(names))
	for index, name := range names {
		query := &wire.WrapsQuery{Namespace: name.Namespace, DataKeyVersion: name.Version, IsRecovery: true}
		answer, err := s.read(ctx, name.Namespace, &wire.Query{Kind: &wire.Query_Wraps{Wraps: query}})
		if err != nil {
			return nil, err
		}
		keys[index], err = privateKeys.UnwrapAny(s.client.trust.buildDataKeyID(name), envelope.Recipient{Company: s.company, Role: pki.RoleRecovery}, answer.Result.Wraps)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%w: the recovery key does not open it", ErrDataKey), err)
		}
	}
	return keys, nil
}

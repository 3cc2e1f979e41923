package issuer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/config/keyfile"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	wrappingKeyCheckInterval = 30 * time.Second
	// firstCheckTimeout is how long a starting issuer is not ready if the cluster does not answer.
	firstCheckTimeout     = 2 * time.Second
	wrappingKeyRetryDelay = time.Second
)

var (
	errUnconfirmedWrappingKey = errors.New("the key in wrapping_key_file has no checksum, and the cluster has not confirmed it yet")
	errWrongWrappingKey       = errors.New("wrapping_key_file is damaged or out of date: it lacks the key that the company has published")
	errReplacedWrappingKey    = errors.New("the company's published wrapping key is not the current one in the issuer's wrapping_key_file: " +
		"run `heptad company publish-keys`, after `replace-wrapping-key` if company.json does not have that key")
	errRevokedIssuer = errors.New("the cluster does not admit this issuer: the CA in authority_file is revoked, " +
		"or precedes a restore, after which `heptad company reissue` replaces it")
)

// checkWrappingKeyOffline leaves it to the cluster to confirm a key that neither its checksum nor genesis does.
func (s *service) checkWrappingKeyOffline(genesis *membership.Genesis) {
	current, founders := s.wrappingKeys[0], genesis.Message.Members
	isGenesisKey := s.member < len(founders) && bytes.Equal(founders[s.member].GetIssuerWrappingKey().GetPublicKey(), current.GetPublicKey())
	if !current.HasChecksum() && !isGenesisKey {
		s.wrappingKeyErr.Store(&errUnconfirmedWrappingKey)
	}
}

// readOwnWrappingKeys names no subject, so it also shows whether the issuer itself is admitted. Its errors
// match ErrUnavailable, so that callers turn to another issuer.
func (s *service) readOwnWrappingKeys(ctx context.Context) (*wire.QueryResult, error) {
	wasVoter := s.getLatestMembers().IsVoter(s.member)
	result, err := s.readCluster(ctx, &wire.Query{Kind: &wire.Query_WrappingKeys{WrappingKeys: &wire.WrappingKeysQuery{Company: s.settings.Company}}})
	if err != nil {
		return nil, fmt.Errorf("%w: read the company's wrapping key: %w", issuerapi.ErrUnavailable, err)
	}
	// The cluster admits no issuer of a candidate either, but that must still certify its replica.
	isRevoked := result.GetCode() == wire.Code_CODE_NOT_ADMITTED && wasVoter && s.getLatestMembers().IsVoter(s.member)
	if wasRevoked := s.isRevoked.Swap(isRevoked); isRevoked && !wasRevoked {
		s.logger.Error("the issuer is not ready", "error", errRevokedIssuer)
	}
	if isRevoked {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrUnavailable, errRevokedIssuer)
	}
	return result, nil
}

// checkWrappingKey returns ErrUnavailable unless the issuer holds the key that the company has published.
func (s *service) checkWrappingKey(ctx context.Context) error {
	result, err := s.readOwnWrappingKeys(ctx)
	if err != nil {
		return err
	}
	if len(result.GetWrappingKeys()) == 0 {
		return fmt.Errorf("%w: read the company's wrapping key: the cluster answered %s", issuerapi.ErrUnavailable, result.GetCode())
	}
	for _, key := range s.wrappingKeys {
		if bytes.Equal(key.GetPublicKey(), result.WrappingKeys[0].GetKey().GetPublicKey()) {
			s.wrappingKeyErr.Store(nil)
			return nil
		}
	}
	if s.wrappingKeyErr.Swap(&errWrongWrappingKey) != &errWrongWrappingKey {
		s.logger.Error("the issuer is not ready", "error", errWrongWrappingKey)
	}
	return fmt.Errorf("%w: %w", issuerapi.ErrUnavailable, errWrongWrappingKey)
}

func (c *call) confirmWrappingKey(publicKey []byte) ([]*wire.IssuerResult, error) {
	if err := c.authenticateCaller(pki.RoleWorkload, pki.RoleOperator); err != nil {
		return nil, err
	}
	isCurrent, err := c.wrappingKeys.IsCurrent(publicKey)
	if err != nil {
		return nil, fmt.Errorf("%w: wrapping_key_file: %w: run `heptad company replace-wrapping-key`, then `publish-keys`", issuerapi.ErrInvalid, err)
	}
	if !isCurrent {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, errReplacedWrappingKey)
	}
	return []*wire.IssuerResult{{}}, nil
}

// pollWrappingKey keeps the issuer's readiness current until ctx ends.
func (s *service) pollWrappingKey(ctx context.Context) {
	for timeout := firstCheckTimeout; ; timeout = clusterTimeout {
		readContext, cancel := context.WithTimeout(ctx, timeout)
		err := s.checkWrappingKey(readContext) // It stores and logs its verdict.
		cancel()
		s.isStarting.Store(false)
		for checkTime := time.Now(); ; {
			select {
			case <-time.After(wrappingKeyRetryDelay):
			case <-ctx.Done():
				return
			}
			if err != nil || s.wrappingKeyErr.Load() != nil || s.isRevoked.Load() || time.Since(checkTime) >= wrappingKeyCheckInterval {
				break
			}
		}
	}
}

func loadWrappingKeys(decrypter *keyfile.Decrypter, path string) (envelope.PrivateWrappingKeys, error) {
	content, err := config.ReadKeyFiles(path)
	if err == nil {
		content, _, err = decrypter.DecryptKeys(path, content)
	}
	if err != nil {
		return nil, err
	}
	keys, err := envelope.DecodePrivateWrappingKeys(content)
	if err != nil {
		return nil, fmt.Errorf("%w: %s, or a later key file beside it: %w", config.ErrInvalid, path, err)
	}
	return keys, nil
}

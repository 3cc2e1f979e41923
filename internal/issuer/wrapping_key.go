package issuer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/issuerapi"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	wrappingKeyCheckInterval = 5 * time.Minute
	wrappingKeyRetryDelay    = time.Second
)

var (
	errUnconfirmedWrappingKey = errors.New("the key in wrapping_key_file has no checksum, and the cluster has not confirmed it yet")
	errWrongWrappingKey       = errors.New("wrapping_key_file is damaged or out of date: it lacks the key that the company has published")
)

// checkWrappingKeyOffline leaves it to the cluster to confirm a key that neither its checksum nor genesis does.
func (s *service) checkWrappingKeyOffline(genesis *membership.Genesis) {
	current, founders := s.wrappingKeys[0], genesis.Message.Members
	isGenesisKey := s.member < len(founders) && bytes.Equal(founders[s.member].GetIssuerWrappingKey().GetPublicKey(), current.GetPublicKey())
	if !current.HasChecksum() && !isGenesisKey {
		s.wrappingKeyErr.Store(&errUnconfirmedWrappingKey)
	}
}

// checkWrappingKey returns ErrUnavailable unless the issuer holds the key that the company has
// published, so that callers turn to another issuer.
func (s *service) checkWrappingKey(ctx context.Context) error {
	result, err := s.readCluster(ctx, &wire.Query{Kind: &wire.Query_WrappingKeys{WrappingKeys: &wire.WrappingKeysQuery{Company: s.settings.Company}}})
	if err == nil && len(result.GetWrappingKeys()) == 0 {
		err = fmt.Errorf("the cluster answered %s", result.GetCode())
	}
	if err != nil {
		return fmt.Errorf("%w: read the company's wrapping key: %w", issuerapi.ErrUnavailable, err)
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

// pollWrappingKey keeps the issuer's readiness current until ctx ends.
func (s *service) pollWrappingKey(ctx context.Context) {
	ticker := time.NewTicker(wrappingKeyRetryDelay)
	defer ticker.Stop()
	for checkTime := time.Now(); ctx.Err() == nil; {
		if s.wrappingKeyErr.Load() != nil || time.Since(checkTime) >= wrappingKeyCheckInterval {
			readContext, cancel := context.WithTimeout(ctx, clusterTimeout)
			_ = s.checkWrappingKey(readContext) // It stores and logs its verdict.
			cancel()
			checkTime = time.Now()
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

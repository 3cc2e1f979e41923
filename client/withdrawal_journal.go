package client

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// journalTimeout bounds how long a silent issuer delays Client.Close after a withdrawal of trust.
const journalTimeout = 2 * time.Second

// journalWithdrawals sends the withdrawals of trust in a write to the company's issuers, so that a restore keeps them
// without any replica's disk (C5). It skips a write that writeErr shows to have failed. It does not wait, because the
// issuer may be what the operator revokes.
func (s *Session) journalWithdrawals(changes []*wire.TrustChange, sequence uint64, writeErr error) {
	mayBeSaved := writeErr == nil || errors.Is(writeErr, ErrOutcomeUnknown)
	if len(changes) == 0 || s.issuer == nil || !mayBeSaved {
		return
	}
	credential := s.replicas.GetCredential()
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	if s.client.sessions == nil {
		return // Close has started to wait for journalCalls.
	}
	s.client.journalCalls.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), journalTimeout)
		defer cancel()
		if err := s.issuer.JournalWithdrawals(ctx, credential, sequence, changes); err != nil {
			s.client.logger.Warn("an issuer has not stored this withdrawal of trust for a restore; take a backup",
				"sequence", sequence, "error", err)
		}
	})
}

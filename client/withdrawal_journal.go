package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// journalTimeout bounds how long a silent issuer delays Client.Close after a withdrawal of trust.
const journalTimeout = 2 * time.Second

// journalBeforeWrite returns the changes that remain for journalWithdrawals. It sends them now if the write may block
// the session's own workload, because an issuer accepts a workload's entry only while it is an administrator.
func (s *Session) journalBeforeWrite(ctx context.Context, changes []*wire.TrustChange) []*wire.TrustChange {
	if s.isOperator || s.issuer == nil || !slices.ContainsFunc(changes, s.mayBlockSession) {
		return changes
	}
	ctx, cancel := context.WithTimeout(ctx, journalTimeout)
	defer cancel()
	if s.issuer.JournalWithdrawals(ctx, s.replicas.GetCredential(), 0, changes) != nil {
		return changes
	}
	return nil
}

// mayBlockSession reports whether change blocks the session's ID, a prefix of it, or any group of its company.
func (s *Session) mayBlockSession(change *wire.TrustChange) bool {
	trustDomain, _ := operation.ParsePrincipal(s.id)
	isGroup := strings.HasPrefix(change.Principal, pki.BuildGroupID(trustDomain, ""))
	return change.Kind == wire.TrustKind_TRUST_KIND_BLOCK && (isGroup || operation.CoversPrincipal(change.Principal, s.id))
}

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
			s.saveUnjournaled(&wire.JournalEntry{Changes: changes, Sequence: sequence, TimeNs: time.Now().UnixNano()}, err)
		}
	})
}

// saveUnjournaled keeps an entry for which an issuer has returned journalErr, if the session has a configuration file.
func (s *Session) saveUnjournaled(entry *wire.JournalEntry, journalErr error) {
	attributes := []any{"sequence", entry.Sequence, "error", journalErr}
	if s.unjournaledPath != "" {
		if err := config.SaveWithdrawals(s.unjournaledPath, rand.Text(), entry); err != nil {
			attributes = append(attributes, "save_error", err)
		} else {
			attributes = append(attributes, "saved_in", s.unjournaledPath)
		}
	}
	s.client.logger.Warn("an issuer has not stored this withdrawal of trust for a restore; take a backup", attributes...)
}

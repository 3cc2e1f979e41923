package issuerapi

import (
	"context"
	"errors"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// JournalWithdrawals stores an operator's withdrawals of trust at every issuer, for a restore (C5). sequence is that of
// their block, or 0 if it is unknown.
func (c *Caller) JournalWithdrawals(
	ctx context.Context, operator membership.Credential, sequence uint64, changes []*wire.TrustChange,
) error {
	answers, callCount := make(chan endpointAnswer), 0
	for batch := range slices.Chunk(changes, MaxBatchSize) {
		call := pendingCall{credential: &operator, resultCount: 1, buildMessage: func(Channel) *wire.IssuerCall {
			entry := &wire.JournalEntry{Changes: batch, Sequence: sequence}
			return &wire.IssuerCall{Kind: &wire.IssuerCall_JournalWithdrawals{JournalWithdrawals: entry}}
		}}
		for index := range c.endpoints {
			c.startCall(ctx, index, call, answers)
			callCount++
		}
	}
	errs := make([]error, callCount)
	for index := range errs {
		errs[index] = (<-answers).err
	}
	return errors.Join(errs...)
}

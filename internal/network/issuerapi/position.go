package issuerapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// positionTimeout bounds the wait for one of several issuers, and so the reports that queue for a silent one.
const positionTimeout = 2 * time.Second

// ErrPositionIncomplete accompanies the highest position of those issuers that have answered.
var ErrPositionIncomplete = errors.New("not every issuer has stated its WAL position")

// ComparePositions orders WAL positions by key generation, then by record index.
func ComparePositions(a, b *wire.WalPosition) int {
	return cmp.Or(cmp.Compare(a.GetKeyGeneration(), b.GetKeyGeneration()), cmp.Compare(a.GetRecordIndex(), b.GetRecordIndex()))
}

// PositionQuery adds up the issuers' answers over several attempts, between which the replica must report no position.
type PositionQuery struct {
	caller      *Caller
	highest     *wire.WalPosition
	hasAnswered []bool
}

// NewPositionQuery returns a query that no issuer has answered.
func (c *Caller) NewPositionQuery() *PositionQuery {
	return &PositionQuery{caller: c, hasAnswered: make([]bool, len(c.endpoints))}
}

// GetPosition is the first attempt of a PositionQuery.
func (c *Caller) GetPosition(ctx context.Context, enrollment membership.Credential) (*wire.WalPosition, error) {
	return c.NewPositionQuery().GetPosition(ctx, enrollment)
}

// GetPosition returns the highest WAL position that the replica has reported, or the zero position. Any issuer may have
// missed reports that another received, so it returns ErrPositionIncomplete if only some have answered (C3).
func (q *PositionQuery) GetPosition(ctx context.Context, enrollment membership.Credential) (*wire.WalPosition, error) {
	if len(q.hasAnswered) > 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, positionTimeout)
		defer cancel()
	}
	answers := q.caller.startReports(ctx, enrollment, &wire.WalPosition{})
	var errs, wrongClusterErrs []error
	for range q.hasAnswered {
		answer := <-answers
		switch position, err := decodePosition(answer); {
		case errors.Is(err, ErrWrongCluster): // Its data directory belongs to that cluster, so it has no report.
			wrongClusterErrs = append(wrongClusterErrs, err)
		case err == nil:
			if q.hasAnswered[answer.endpointIndex] = true; q.highest == nil || ComparePositions(position, q.highest) > 0 {
				q.highest = position
			}
		case !q.hasAnswered[answer.endpointIndex]:
			errs = append(errs, err)
		}
	}
	switch {
	case q.highest == nil:
		return nil, errors.Join(append(errs, wrongClusterErrs...)...)
	case len(errs) == 0:
		return q.highest, nil
	default:
		return q.highest, fmt.Errorf("%w: %w", ErrPositionIncomplete, errors.Join(errs...))
	}
}

// ReportPosition sends position to every issuer. It returns the highest position of the first one that
// has made it durable, while the other calls continue (C3).
func (c *Caller) ReportPosition(ctx context.Context, enrollment membership.Credential, position *wire.WalPosition) (*wire.WalPosition, error) {
	if len(c.endpoints) > 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(context.WithoutCancel(ctx))
		time.AfterFunc(positionTimeout, cancel)
	}
	answers := c.startReports(ctx, enrollment, position)
	var errs []error
	for range c.endpoints {
		highest, err := decodePosition(<-answers)
		if err == nil {
			return highest, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

func (c *Caller) startReports(ctx context.Context, enrollment membership.Credential, position *wire.WalPosition) <-chan endpointAnswer {
	call := pendingCall{credential: &enrollment, resultCount: 1, buildMessage: func(Channel) *wire.IssuerCall {
		return &wire.IssuerCall{Kind: &wire.IssuerCall_ReportPosition{ReportPosition: position}}
	}}
	answers := make(chan endpointAnswer, len(c.endpoints))
	for index := range c.endpoints {
		c.startCall(ctx, index, call, answers)
	}
	return answers
}

func decodePosition(answer endpointAnswer) (*wire.WalPosition, error) {
	if answer.err != nil {
		return nil, answer.err
	}
	if answer.results[0].GetPosition() == nil {
		return nil, fmt.Errorf("%w: the response has no position", ErrUnavailable)
	}
	return answer.results[0].GetPosition(), nil
}

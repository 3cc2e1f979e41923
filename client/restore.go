package client

import (
	"context"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ReadHoldPage returns a page of the holds that a restore has left on the session's company, for `heptad restore
// holds`. It needs an operator. docs/internals/backup-format.md names the formats of query and the result.
func (s *Session) ReadHoldPage(ctx context.Context, query []byte) ([]byte, error) {
	decoded := &wire.HoldListQuery{}
	if err := wire.DecodeBounded(query, decoded); err != nil {
		return nil, newInvalidError(err)
	}
	answer, err := s.read(ctx, "holds of "+s.company, &wire.Query{Kind: &wire.Query_HoldList{HoldList: decoded}})
	if err != nil {
		return nil, err
	}
	return wire.Encode(answer.Result.GetHoldList()), nil
}

// ConfirmTrust sends a statement that the company's root has signed for the session's key, for `heptad restore
// confirm`. It needs an operator. docs/internals/backup-format.md names the formats.
func (s *Session) ConfirmTrust(ctx context.Context, statement, rootSignature []byte) (WriteResult, error) {
	confirm := &wire.ConfirmTrust{Statement: statement, RootSignature: rootSignature}
	entry := &wire.Operation{Kind: &wire.Operation_ConfirmTrust{ConfirmTrust: confirm}}
	return s.writeOperations(ctx, "confirmation of "+s.company, entry)
}

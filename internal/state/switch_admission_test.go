package state

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) checkProtocolVersion(bodies ...*wire.RequestBody) error {
	request := &operation.Request{}
	for _, body := range bodies {
		request.Writes = append(request.Writes, operation.Write{Body: body})
	}
	return f.machine.CheckProtocolVersion(request)
}

func buildTransactionBody(operations ...*wire.Operation) *wire.RequestBody {
	return &wire.RequestBody{Transaction: wire.Encode(&wire.Transaction{Operations: operations})}
}

func TestM9OnlyWithdrawalsKeysAndLoginsAreAcceptedBeforeSwitch(t *testing.T) {
	f := newBaseFixture(t)
	var accepted []protoreflect.Name
	fields := (&wire.Operation{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		step := &wire.Operation{}
		step.ProtoReflect().Mutable(fields.Get(index))
		if err := f.checkProtocolVersion(buildTransactionBody(step)); err == nil {
			accepted = append(accepted, fields.Get(index).Name())
		} else {
			require.ErrorIs(t, err, ErrSwitchRequired)
		}
	}
	require.ElementsMatch(t, []protoreflect.Name{
		"remove_grant", "revoke", "publish_wrapping_keys", "repair_wraps", "register_workload", "spend_token",
		"confirm_trust",
	}, accepted)

	block := &wire.Operation{Kind: &wire.Operation_SetBlock{SetBlock: &wire.SetBlock{IsBlocked: true}}}
	command := &wire.RequestBody{MembershipCommand: []byte{1}}
	require.NoError(t, f.checkProtocolVersion(buildTransactionBody(block), command))
	require.ErrorIs(t, f.checkProtocolVersion(&wire.RequestBody{Transaction: []byte{0xff}}), ErrSwitchRequired)
	mixed := buildTransactionBody(block, buildPut(testKey, "x"))
	refusal, isWriteError := errors.AsType[WriteError](f.checkProtocolVersion(command, mixed))
	require.True(t, isWriteError)
	require.Equal(t, 1, refusal.Index)
	f.applyOperations(buildPut(testKey, "x")) // A block is not subject to the check.

	f.rules = rules.Revision4
	f.executeBlock()
	require.NoError(t, f.checkProtocolVersion(mixed))
}

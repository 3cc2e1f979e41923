package clientcore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// countVerifiedBindings has member 1 send a valid binding per interval for one second, on each of its connections.
func countVerifiedBindings(t *testing.T, interval time.Duration, wrapBinding func(*wire.Binding) *wire.ReplicaMessage) (verifiedCount int) {
	f := newFixture(t, localRoundTrip)
	channelKey := f.Companies[1].Issue(pki.RoleReplicaChannel, "", f.now)
	for range time.Second / interval {
		if link := f.links[1]; link.isClosed {
			f.startDefaultGet() // An idle host does not reconnect.
		} else {
			message := wrapBinding(membership.SignBinding(f.Genesis.ClusterID, link.exporter, channelKey.Credential, f.Companies[1].ActiveKey.Credential))
			if f.host.HandleMessage(f.now, 1, message, message.SizeVT()) == nil {
				verifiedCount++
			} else {
				link.Close()
			}
		}
		f.runFor(interval)
	}
	return verifiedCount
}

func TestMemberCannotMakeHostVerifyUnboundedBindings(t *testing.T) {
	for _, wrapBinding := range []func(*wire.Binding) *wire.ReplicaMessage{
		func(binding *wire.Binding) *wire.ReplicaMessage {
			return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_NextBinding{NextBinding: binding}}
		},
		func(binding *wire.Binding) *wire.ReplicaMessage {
			return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_MemberListUpdate{MemberListUpdate: &wire.MemberListUpdate{Binding: binding}}}
		},
	} {
		t.Run(fmt.Sprintf("%T", wrapBinding(nil).Body), func(t *testing.T) {
			require.Less(t, countVerifiedBindings(t, time.Millisecond, wrapBinding), 100)
			require.Equal(t, 50, countVerifiedBindings(t, 20*time.Millisecond, wrapBinding))
		})
	}
}

func TestPaddedEpochRecordEndsConnection(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	padded := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, wire.MaxEpochBytes))
	message := &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: append(padded, f.Genesis.Epoch.Encoded...)}}
	require.ErrorIs(t, f.host.HandleMessage(f.now, 1, message, message.SizeVT()), membership.ErrInvalidEpoch)
}

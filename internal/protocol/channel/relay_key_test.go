package channel

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func computeLibraryMAC(key *RelayKey, kind byte, digest wire.Digest) MAC {
	mac := hmac.New(sha256.New, key.secret[:])
	mac.Write([]byte{kind, 0, 0, 0, 0, 0, 0, 1, 2})
	mac.Write(digest[:])
	return MAC(mac.Sum(nil))
}

func TestRelayMACEqualsLibraryHMAC(t *testing.T) {
	for range 600 {
		var key RelayKey
		var digest wire.Digest
		rand.Read(key.secret[:])
		rand.Read(digest[:])
		require.Equal(t, computeLibraryMAC(&key, ticketMACKind, digest), key.ComputeTicketMAC(0x102, digest))
		answer := &wire.FrameAnswer{Statements: digest[:]}
		require.Equal(t, computeLibraryMAC(&key, answerMACKind, answer.ComputeDigest()), key.ComputeAnswerMAC(0x102, answer))
	}
}

func TestTicketCoversConnectionNumberAndReads(t *testing.T) {
	key, otherKey, digest := firstConnection.DeriveRelayKey(), secondConnection.DeriveRelayKey(), wire.Digest{1}
	mac := key.ComputeTicketMAC(2, digest)
	require.NotEqual(t, key.ConnectionID, otherKey.ConnectionID)
	require.True(t, key.VerifyTicket(2, digest, mac[:]))
	require.False(t, otherKey.VerifyTicket(2, digest, mac[:]))
	require.False(t, key.VerifyTicket(4, digest, mac[:]))
	require.False(t, key.VerifyTicket(2, wire.Digest{2}, mac[:]))
	require.False(t, key.VerifyTicket(2, digest, mac[:len(mac)-1]))
	require.False(t, key.VerifyTicket(2, digest, nil))
}

func TestAnswerMACCoversAllThatCountsTowardQuorum(t *testing.T) {
	key, otherKey := firstConnection.DeriveRelayKey(), secondConnection.DeriveRelayKey()
	answer := &wire.FrameAnswer{EpochDigest: []byte{1, 2}, Sequence: 3, Selection: []byte{4, 5}, Statements: []byte{6, 7}}
	mac := key.ComputeAnswerMAC(2, answer)
	answer.Mac = mac[:]
	require.True(t, key.VerifyAnswer(2, answer))
	require.False(t, key.VerifyAnswer(4, answer))
	require.False(t, otherKey.VerifyAnswer(2, answer))
	require.False(t, key.VerifyTicket(2, answer.ComputeDigest(), mac[:]), "the MAC of an answer is no ticket")
	for name, change := range map[string]func(*wire.FrameAnswer){
		"epoch":              func(a *wire.FrameAnswer) { a.EpochDigest[0]++ },
		"sequence":           func(a *wire.FrameAnswer) { a.Sequence++ },
		"selection":          func(a *wire.FrameAnswer) { a.Selection[0]++ },
		"statements":         func(a *wire.FrameAnswer) { a.Statements[1]++ },
		"epoch boundary":     func(a *wire.FrameAnswer) { a.EpochDigest, a.Selection = []byte{1}, []byte{2, 4, 5} },
		"selection boundary": func(a *wire.FrameAnswer) { a.Selection, a.Statements = []byte{4}, []byte{5, 6, 7} },
		"no MAC":             func(a *wire.FrameAnswer) { a.Mac = nil },
	} {
		changed := answer.CloneVT()
		change(changed)
		require.False(t, key.VerifyAnswer(2, changed), name)
	}
}

func BenchmarkRelayMAC(b *testing.B) {
	key, digest := &RelayKey{}, wire.Digest{}
	b.Run("stack", func(b *testing.B) {
		for b.Loop() {
			key.ComputeTicketMAC(0x102, digest)
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			computeLibraryMAC(key, ticketMACKind, digest)
		}
	})
}

package transport

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func computeLibraryMAC(key *RelayKey, query []byte) wire.RelayMAC {
	mac := hmac.New(sha256.New, key.secret[:])
	mac.Write([]byte{ticketMACKind, 0, 0, 0, 0, 0, 0, 1, 2, 0, 0, 0, 3})
	mac.Write(query)
	return wire.RelayMAC(mac.Sum(nil))
}

func TestRelayMACEqualsLibraryHMAC(t *testing.T) {
	for length := range 600 {
		var key RelayKey
		query := make([]byte, length)
		rand.Read(key.secret[:])
		rand.Read(query)
		require.Equal(t, computeLibraryMAC(&key, query), key.ComputeTicketMAC(0x102, 3, query), "length=%d", length)
	}
}

func BenchmarkRelayMAC(b *testing.B) {
	key, query := &RelayKey{}, make([]byte, 64)
	b.Run("stack", func(b *testing.B) {
		for b.Loop() {
			key.ComputeTicketMAC(0x102, 3, query)
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			computeLibraryMAC(key, query)
		}
	})
}

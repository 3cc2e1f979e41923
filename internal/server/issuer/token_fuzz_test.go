package issuer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

func FuzzVerifyToken(fuzz *testing.F) {
	codec, now := newTokenCodec("org1", []byte("secret")), time.Unix(1, 0)
	_, validToken := codec.createToken("payments", now.Add(time.Hour))
	fuzz.Add(validToken)
	fuzz.Fuzz(func(t *testing.T, token string) {
		company, parseErr := issuerapi.ParseTokenCompany(token)
		if _, workloadName, err := verifyUnboundToken(codec, token, now); err == nil {
			require.Equal(t, "payments", workloadName)
			require.True(t, parseErr != nil || company == "org1")
		}
	})
}

package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzFirstIssuance(f *testing.F) {
	for _, seed := range []string{"", "500", "2000", "-1", "99999999999999999999"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded string) {
		subject := pkix.Name{OrganizationalUnit: []string{firstIssuedPrefix + encoded}}
		chain := &Chain{certificates: []*x509.Certificate{{Subject: subject, NotBefore: time.Unix(1000, 0)}}}
		require.GreaterOrEqual(t, chain.parseFirstIssuance(), int64(0))
		require.LessOrEqual(t, chain.parseFirstIssuance(), int64(1000))
	})
}

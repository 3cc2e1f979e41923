package migration

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"maps"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
)

var pkiRoles = map[string]object{
	"subdomains": {"allow_subdomains": true, "max_ttl": "24h", "organization": "Acme", "ou": "b,a"},
	"bare": {
		"allow_bare_domains": true, "allow_localhost": false, "allow_ip_sans": false, "client_flag": false,
		"ttl": "2h", "use_csr_sans": false, "cn_validations": "hostname",
	},
	"glob": {
		"allow_glob_domains": true, "allow_wildcard_certificates": false, "allowed_uri_sans": "spiffe://a/*/b",
		"require_cn": false, "key_usage": "DigitalSignature", "ext_key_usage": "TimeStamping", "key_bits": 384,
	},
	"any": {
		"allow_any_name": true, "enforce_hostnames": false, "basic_constraints_valid_for_non_ca": true,
		"not_before_duration": "10m", "use_csr_common_name": false,
	},
}

// pkiClient is an AppRole that may use every role, with the root that it trusts.
type pkiClient struct {
	appRoleClient
	roots *x509.CertPool
}

func provisionPKI(vault *vaultServer) *pkiClient {
	vault.write("sys/mounts/pki", object{"type": "pki", "config": object{"max_lease_ttl": "8760h"}})
	root := vault.write("pki/root/generate/internal", object{
		"common_name": "Root", "key_type": "ec", "ttl": "8760h", "not_before_duration": "1h",
	})
	for name, settings := range pkiRoles {
		role := object{"allowed_domains": "internal.example,db-*.example", "key_type": "ec"}
		maps.Copy(role, settings)
		vault.write("pki/roles/"+name, role)
	}
	vault.writePolicy("pki", `
		path "pki/issue/*" { capabilities = ["update"] }
		path "pki/sign/+"  { capabilities = ["update"] }`)
	vault.write("auth/approle/role/pki", object{"token_policies": "pki"})
	client := &pkiClient{appRoleClient: vault.createSecretID("pki", nil), roots: x509.NewCertPool()}
	require.True(vault.t, client.roots.AppendCertsFromPEM([]byte(root.GetString(vault.t, "data.certificate"))))
	return client
}

func createCSR(t *testing.T, template *x509.CertificateRequest) string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	csr, err := x509.CreateCertificateRequest(rand.Reader, template, key)
	require.NoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: csr}))
}

// describeCertificate returns what a role decides about the certificate that server issues, or nil for a refusal.
func describeCertificate(t *testing.T, server agenttest.Caller, path string, body object) []any {
	response, err := server.Send(t.Context(), "POST", path, encodeJSON(t, body))
	require.NoError(t, err)
	if response.Status == 400 {
		return nil
	}
	require.Equal(t, 200, response.Status, "%s", response.Body)
	block, _ := pem.Decode([]byte(response.GetString(t, "data.certificate")))
	c, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	return []any{
		c.Subject.String(), c.DNSNames, c.EmailAddresses, c.IPAddresses, c.URIs, c.KeyUsage, c.ExtKeyUsage, c.IsCA,
		c.BasicConstraintsValid, c.PublicKey.(*ecdsa.PublicKey).Params().Name,
		c.NotAfter.Sub(c.NotBefore).Round(10 * time.Minute),
	}
}

// checkWithVault sends the same requests to both systems.
func (c *pkiClient) checkWithVault(t *testing.T, m migration, vault *vaultServer, server agenttest.Caller) {
	const name = "a.internal.example"
	requests := []object{
		{"common_name": name, "ttl": "48h", "alt_names": "b.internal.example, ann@c.internal.example"},
		{"common_name": name, "alt_names": "other.example"}, {"common_name": name, "exclude_cn_from_sans": true},
		{"common_name": "localhost", "ip_sans": "10.0.0.1,::1"}, {"common_name": "internal.example", "ip_sans": "10.0.0.1"},
		{"uri_sans": "spiffe://a/x/y/b"}, {"uri_sans": "spiffe://a/b"},
		{"common_name": "internal.example", "alt_names": "localhost", "csr": createCSR(t, &x509.CertificateRequest{
			DNSNames: []string{name}, IPAddresses: []net.IP{net.IPv4(10, 0, 0, 1)},
		})},
		{"common_name": "internal.example", "csr": createCSR(t, &x509.CertificateRequest{
			Subject: pkix.Name{CommonName: name, Organization: []string{"Other"}},
		})},
	}
	for commonName := range strings.SplitSeq("internal.example|INTERNAL.example|*.internal.example|xinternal.example|"+
		"a.b.internal.example|a.internal.example.other|a.*.internal.example|db-1.example|db-*.example|x.localhost|"+
		"ann@internal.example|ann@*.internal.example|Ann Lee|a_b.internal.example|*|", "|") {
		requests = append(requests, object{"common_name": commonName})
	}
	agent, issuedCount := c.logIn(t, server), 0
	for role := range pkiRoles {
		for _, body := range requests {
			path := "pki/issue/" + role
			if body["csr"] != nil {
				path = "pki/sign/" + role
			}
			expected, actual := describeCertificate(t, vault.Caller, path, body), describeCertificate(t, agent, path, body)
			commonName, _ := body["common_name"].(string)
			if isPartialWildcard := strings.HasSuffix(commonName, "*") || strings.Contains(commonName, "-*"); isPartialWildcard {
				expected = nil
			}
			require.Equal(t, expected, actual, "%s %v", path, body)
			issuedCount += min(len(actual), 1)
		}
	}
	require.Greater(t, issuedCount, len(requests))

	m.t = t
	vault.write("pki/roles/templated", object{"allowed_domains_template": true})
	output := m.requireStatus(1, "heptad pki import-vault org1/pki-keys --mount pki")
	require.Contains(t, output, `Skipped "templated": unsupported fields of a role: ["allowed_domains_template"]`)
	require.Contains(t, output, `"any": max_ttl falls from 8760h0m0s to 768h0m0s`)
	require.Contains(t, output, "0 saved, 4 unchanged")
}

// checkWithoutVault requires that a new certificate is valid under Vault's root.
func (c *pkiClient) checkWithoutVault(t *testing.T, server agenttest.Caller) {
	bundle := []byte(runVault(t, c.logIn(t, server), "write", "-field=certificate", "pki/issue/subdomains",
		"common_name=a.internal.example", "format=pem_bundle"))
	pair, err := tls.X509KeyPair(bundle, bundle)
	require.NoError(t, err)
	options := x509.VerifyOptions{DNSName: "a.internal.example", Roots: c.roots, Intermediates: x509.NewCertPool()}
	require.True(t, options.Intermediates.AppendCertsFromPEM(server.Require(t, 200, "GET", "pki/ca/pem", "").Body))
	chains, err := pair.Leaf.Verify(options)
	require.NoError(t, err)
	require.Len(t, pair.Certificate, len(chains[0]))
	require.Equal(t, chains[0][2].NotAfter, chains[0][1].NotAfter)
}

package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
)

const (
	validReplica = `company = "org1"
genesis_file = "../genesis.bin"
data_directory = "replica"
client_listen_address = ":7100"
peer_listen_address = "[::1]:7101"
issuer_address = "localhost:7102"
enrollment_credential_file = "/keys/enrollment.pem"
`
	validIssuer = `company = "org1"
genesis_file = "genesis.bin"
data_directory = "issuer"
listen_address = "localhost:7102"
authority_file = "authority.pem"
wrapping_key_file = "wrapping.pem"
enrollment_certificate_file = "enrollment.pem"
`
)

func writeDocument(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "config.toml")
	require.NoError(t, WriteFile(path, []byte(content), PublicFileMode))
	return path
}

func TestRelativePathsResolveAgainstTheFile(t *testing.T) {
	path := writeDocument(t, validReplica+"[dial_addresses]\norg2 = 'localhost:9'\n")
	replica, err := LoadReplica(path)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(path, "../replica"), replica.DataDirectory)
	require.Equal(t, filepath.Join(path, "../../genesis.bin"), replica.GenesisFile)
	require.Equal(t, "/keys/enrollment.pem", replica.EnrollmentCredentialFile)

	require.NoError(t, Save(path, replica))
	reloaded, err := LoadReplica(path)
	require.NoError(t, err)
	require.Equal(t, replica, reloaded)
	require.Equal(t, map[string]string{"org2": "localhost:9"}, reloaded.DialAddresses)
}

func TestErrorsNameTheField(t *testing.T) {
	for expected, content := range map[string]string{
		"line 8: unknown field data_dir":  validReplica + "data_dir = 'a'",
		"company: is required":            strings.Replace(validReplica, `company = "org1"`, "", 1),
		"line 1: company":                 strings.Replace(validReplica, `"org1"`, "1", 1),
		"client_listen_address: got":      strings.Replace(validReplica, ":7100", ":71000", 1),
		"dial_addresses.org2: got":        validReplica + "dial_addresses.org2 = 'host'",
		"segment_bytes: must not be":      validReplica + "segment_bytes = -1",
		"format_version: got 2":           validReplica + "format_version = 2",
		"must be outside data_directory":  strings.Replace(validReplica, "/keys/", "replica/", 1),
		"line 8":                          validReplica + "not TOML",
		"is larger than 8388608 bytes":    strings.Repeat("#", maxFileBytes+1),
		"enrollment_credential_file: is ": "",
	} {
		path := writeDocument(t, content)
		_, err := LoadReplica(path)
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, path)
	}
}

func TestIssuerLifetimes(t *testing.T) {
	issuer, err := LoadIssuer(writeDocument(t, validIssuer+"workload_certificate_lifetime = '90m'"))
	require.NoError(t, err)
	require.Equal(t, 90*time.Minute, issuer.WorkloadCertificateLifetime.Duration)
	require.Equal(t, DefaultOperatorCertificateLifetime, issuer.OperatorCertificateLifetime.Duration)
	for _, value := range []string{"'1s'", "'-1h'", "'soon'", "3600"} {
		_, err := LoadIssuer(writeDocument(t, validIssuer+"workload_certificate_lifetime = "+value))
		require.ErrorContains(t, err, "workload_certificate_lifetime", value)
	}
}

func TestKeyFileIsPrivateAndNeverQuoted(t *testing.T) {
	operator := pkitest.NewCluster(pkitest.Options{}).Companies[0].Operator
	path := writeDocument(t, "replaced")
	require.NoError(t, SaveKeyPair(path, operator.GetKeyPair()))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, PrivateFileMode, info.Mode().Perm())
	credential, err := LoadCredential(path)
	require.NoError(t, err)
	require.Equal(t, operator.Signer.GetPublicKey(), credential.Signer.GetPublicKey())

	_, loadErr := LoadClient(path)
	require.ErrorIs(t, loadErr, ErrInvalid)
	content, err := ReadFile(path)
	require.NoError(t, err)
	for line := range strings.Lines(string(content)) {
		if len(line) > 32 {
			require.NotContains(t, loadErr.Error(), line[:32])
		}
	}
}

func encodeTrust(t testing.TB) (*Trust, string) {
	genesis := pkitest.NewCluster(pkitest.Options{}).Genesis
	trust := &Trust{ClusterID: genesis.ClusterID, Members: genesis.Epoch.MemberList}
	encoded, err := trust.Encode()
	require.NoError(t, err)
	return trust, string(encoded)
}

func TestTrustFileKeepsTheMemberListDigest(t *testing.T) {
	trust, encoded := encodeTrust(t)
	parsed, err := ParseTrust([]byte(encoded))
	require.NoError(t, err)
	require.Equal(t, trust.ClusterID, parsed.ClusterID)
	require.Equal(t, trust.Members.Digest, parsed.Members.Digest)
	for field, replacement := range map[string][2]string{
		"cluster_id":                  {trust.ClusterID.String(), "00"},
		"members[0].root_certificate": {"BEGIN CERTIFICATE", "BEGIN OTHER"},
		"members[2].peer_address":     {"org3.example:7101", ""},
		"members:":                    {"'org2'", "'org1'"},
	} {
		_, err := ParseTrust([]byte(strings.Replace(encoded, replacement[0], replacement[1], 1)))
		require.ErrorContains(t, err, field)
	}
	_, err = FindCompany(trust.Members, "org1", map[string]string{"org9": "localhost:1"})
	require.ErrorContains(t, err, "dial_addresses")
}

func FuzzParseTrust(f *testing.F) {
	_, seed := encodeTrust(f)
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, content []byte) {
		trust, err := ParseTrust(content)
		if err != nil {
			return
		}
		encoded, err := trust.Encode()
		require.NoError(t, err)
		reparsed, err := ParseTrust(encoded)
		require.NoError(t, err)
		require.Equal(t, trust.Members.Digest, reparsed.Members.Digest)
	})
}

func TestIssuerAddressIsStringOrList(t *testing.T) {
	loadAddresses := func(value string) (AddressList, error) {
		path := filepath.Join(t.TempDir(), "client.toml")
		require.NoError(t, WriteFile(path, []byte("trust_file = 'trust.toml'\njwt_file = 'token'\nissuer_address = "+value), PublicFileMode))
		client, err := LoadClient(path)
		if err != nil {
			return nil, err
		}
		return client.IssuerAddress, nil
	}
	for value, expected := range map[string]AddressList{`"a:1"`: {"a:1"}, `["a:1", "[::1]:2"]`: {"a:1", "[::1]:2"}, `"a:1, b:2"`: {"a:1", "b:2"}} {
		addresses, err := loadAddresses(value)
		require.NoError(t, err)
		require.Equal(t, expected, addresses)
	}
	for _, value := range []string{`[]`, `""`, `["a:1", "a:1"]`, `["a:1", "b"]`, `[1]`, `7402`} {
		_, err := loadAddresses(value)
		require.ErrorContains(t, err, "issuer_address", value)
	}
}

func TestGatewayAddressIsOptionalAndOneAddressOrAList(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.toml")
	loadWithLine := func(line string) (*Client, error) {
		text := "trust_file = 'trust.toml'\njwt_file = 'token'\nissuer_address = 'issuer:1'\n" + line
		require.NoError(t, WriteFile(path, []byte(text), PublicFileMode))
		return LoadClient(path)
	}
	for line, expected := range map[string]AddressList{
		"": nil, "gateway_address = 'a:1'": {"a:1"}, "gateway_address = ['b:2', 'a:1']": {"b:2", "a:1"},
	} {
		loaded, err := loadWithLine(line)
		require.NoError(t, err, line)
		require.Equal(t, expected, loaded.GatewayAddress)
	}
	for _, value := range []string{"''", "'a'", "['a:1', 'a:1']"} {
		_, err := loadWithLine("gateway_address = " + value)
		require.ErrorContains(t, err, "gateway_address", value)
	}
}

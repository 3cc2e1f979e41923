// Package config reads and writes Heptad's configuration, trust and key files. Loading refuses
// unknown fields, names the field in every error, and resolves relative paths against the file.
package config

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// Defaults of the issuer.
const (
	DefaultWorkloadCertificateLifetime = 24 * time.Hour
	DefaultOperatorCertificateLifetime = 365 * 24 * time.Hour

	// X.509 times have a resolution of one second, and a holder renews at half the lifetime.
	minCertificateLifetime = 2 * time.Second
)

// minAuditLogBytes holds a frame of the largest size.
const minAuditLogBytes = 512 << 10

// Client configures one operator or workload.
type Client struct {
	TrustFile string `toml:"trust_file"`
	// CredentialFile holds a key pair. A renewal replaces it.
	CredentialFile string `toml:"credential_file,omitempty"`
	// JWTFile, in place of CredentialFile, holds a platform's JWT. It is read at each login.
	JWTFile string `toml:"jwt_file,omitempty"`
	// JWTRole, if set, selects the jwt_login rules with that role, for JWTFile and for OIDC.
	JWTRole string `toml:"jwt_role,omitempty"`
	// SecretIDFile, in place of CredentialFile, holds a secret ID of the AppRole that has RoleID in AppRoleMount. It is
	// read at each login.
	SecretIDFile string `toml:"secret_id_file,omitempty"`
	RoleID       string `toml:"role_id,omitempty"`
	AppRoleMount string `toml:"approle_mount,omitempty"`
	// Company is the one whose issuer may see that JWT or secret ID, by default the company of TrustFile.
	Company       string      `toml:"company,omitempty"`
	IssuerAddress AddressList `toml:"issuer_address"`
	// GatewayAddress lists the company's gateways, the preferred one first. The default is the one in its replica.
	GatewayAddress AddressList `toml:"gateway_address,omitempty"`
	// DialAddresses overrides the client addresses of the member list, by company name.
	DialAddresses map[string]string `toml:"dial_addresses,omitempty"`
	// OIDC, if set, lets `heptad login` write CredentialFile.
	OIDC *OIDC `toml:"oidc,omitempty"`
}

// LoadClient reads a client's configuration file.
func LoadClient(path string) (*Client, error) { return loadDocument(path, &Client{}) }

func (c *Client) validate(fields *validator) {
	fields.resolvePath("trust_file", &c.TrustFile)
	if c.OIDC != nil {
		c.OIDC.validate(fields)
		fields.requireCondition("jwt_file", c.JWTFile == "", "cannot be set together with the table oidc")
	}
	hasSecretID := c.SecretIDFile != ""
	fields.requireCondition("secret_id_file", hasSecretID || c.RoleID+c.AppRoleMount == "",
		"is required by role_id and approle_mount")
	if hasSecretID {
		fields.resolvePath("secret_id_file", &c.SecretIDFile)
		fields.requireText("role_id", c.RoleID)
		fields.requireCondition("secret_id_file", c.CredentialFile+c.JWTFile == "" && c.OIDC == nil,
			"cannot be set together with credential_file, jwt_file or the table oidc")
	} else if c.JWTFile == "" {
		if c.CredentialFile != "" || !fields.isIdentityOptional {
			fields.resolvePath("credential_file", &c.CredentialFile)
		}
	} else {
		fields.resolvePath("jwt_file", &c.JWTFile)
		fields.requireCondition("jwt_file", c.CredentialFile == "", "cannot be set together with credential_file")
	}
	fields.requireAddressList("issuer_address", c.IssuerAddress)
	fields.checkGatewayAddress(c.GatewayAddress)
	fields.requireDialAddresses("dial_addresses", c.DialAddresses)
}

// GetLoginFile returns the file of the JWT or secret ID with which the client logs in, or "" if it has a credential.
func (c *Client) GetLoginFile() string { return cmp.Or(c.JWTFile, c.SecretIDFile) }

// hostClient configures a process that acts only for the workloads that log in through it.
type hostClient struct{ Client }

// LoadHostClient is LoadClient for a file that needs no identity.
func LoadHostClient(path string) (*Client, error) {
	host, err := loadDocument(path, &hostClient{})
	if err != nil {
		return nil, err
	}
	return &host.Client, nil
}

func (h *hostClient) validate(fields *validator) {
	fields.isIdentityOptional = true
	h.Client.validate(fields)
}

// Replica configures `heptad replica`.
type Replica struct {
	Company             string      `toml:"company"`
	GenesisFile         string      `toml:"genesis_file"`
	DataDirectory       string      `toml:"data_directory"`
	ClientListenAddress string      `toml:"client_listen_address"`
	PeerListenAddress   string      `toml:"peer_listen_address"`
	IssuerAddress       AddressList `toml:"issuer_address"`
	// EnrollmentCredentialFile holds the key pair with which the replica calls its issuer (K2).
	EnrollmentCredentialFile string `toml:"enrollment_credential_file"`
	// TrustFile, if set, holds the latest member list that the process knows, and is updated (R7).
	TrustFile string `toml:"trust_file,omitempty"`
	Monitoring
	// Sizes; 0 selects the default.
	RetainedLogBytes int64 `toml:"retained_log_bytes,omitempty"`
	SegmentBytes     int64 `toml:"segment_bytes,omitempty"`
	// AuditDirectory is by default "audit" in DataDirectory. Each log's disk budget is by default 1 GiB.
	AuditDirectory      string `toml:"audit_directory,omitempty"`
	AuditChangeLogBytes int64  `toml:"audit_change_log_bytes,omitempty"`
	AuditReadLogBytes   int64  `toml:"audit_read_log_bytes,omitempty"`
	// DialAddresses overrides the peer addresses of the member list, by company name.
	DialAddresses map[string]string `toml:"dial_addresses,omitempty"`
	// GatewayDialAddresses overrides the client addresses that the embedded gateway dials, by company name.
	GatewayDialAddresses map[string]string `toml:"gateway_dial_addresses,omitempty"`
}

// LoadReplica reads a replica's configuration file.
func LoadReplica(path string) (*Replica, error) { return loadDocument(path, &Replica{}) }

// GetAuditDirectory returns AuditDirectory or its default.
func (r *Replica) GetAuditDirectory() string {
	return cmp.Or(r.AuditDirectory, filepath.Join(r.DataDirectory, "audit"))
}

func (r *Replica) validate(fields *validator) {
	fields.requireText("company", r.Company)
	fields.resolvePath("genesis_file", &r.GenesisFile)
	if r.TrustFile != "" {
		fields.resolvePath("trust_file", &r.TrustFile)
	}
	fields.resolvePath("data_directory", &r.DataDirectory)
	fields.requireAddress("client_listen_address", r.ClientListenAddress)
	fields.requireAddress("peer_listen_address", r.PeerListenAddress)
	fields.requireAddressList("issuer_address", r.IssuerAddress)
	fields.resolvePath("enrollment_credential_file", &r.EnrollmentCredentialFile)
	if relative, err := filepath.Rel(r.DataDirectory, r.EnrollmentCredentialFile); err == nil && r.DataDirectory != "" {
		fields.requireCondition("enrollment_credential_file", !filepath.IsLocal(relative), "must be outside data_directory, because recovery from a lost disk needs it")
	}
	r.validateAddresses(fields)
	fields.requireCondition("retained_log_bytes", r.RetainedLogBytes >= 0, "must not be negative")
	fields.requireCondition("segment_bytes", r.SegmentBytes >= 0, "must not be negative")
	if r.AuditDirectory != "" {
		fields.resolvePath("audit_directory", &r.AuditDirectory)
	}
	tooSmall := fmt.Sprintf("must be 0 for the default, or at least %d", minAuditLogBytes)
	fields.requireCondition("audit_change_log_bytes", r.AuditChangeLogBytes == 0 || r.AuditChangeLogBytes >= minAuditLogBytes, tooSmall)
	fields.requireCondition("audit_read_log_bytes", r.AuditReadLogBytes == 0 || r.AuditReadLogBytes >= minAuditLogBytes, tooSmall)
	fields.requireDialAddresses("dial_addresses", r.DialAddresses)
	fields.requireDialAddresses("gateway_dial_addresses", r.GatewayDialAddresses)
}

// Issuer configures `heptad issuer`.
type Issuer struct {
	Company       string `toml:"company"`
	GenesisFile   string `toml:"genesis_file"`
	DataDirectory string `toml:"data_directory"`
	ListenAddress string `toml:"listen_address"`
	// TrustFile, if set, holds the latest member list that the process knows, and is updated (R7).
	TrustFile string `toml:"trust_file,omitempty"`
	// AuthorityFile holds the key pair of the issuer's CA.
	AuthorityFile   string `toml:"authority_file"`
	WrappingKeyFile string `toml:"wrapping_key_file"`
	// KeyPassphraseFile and KeyDecryptCommand open the encrypted keys in those two files.
	KeyPassphraseFile string   `toml:"key_passphrase_file,omitempty"`
	KeyDecryptCommand []string `toml:"key_decrypt_command,omitempty"`
	// EnrollmentCertificateFile holds the chain of the one enrollment credential that is accepted.
	// Replacing it revokes the previous one, also while the cluster is down.
	EnrollmentCertificateFile   string   `toml:"enrollment_certificate_file"`
	WorkloadCertificateLifetime Duration `toml:"workload_certificate_lifetime"`
	OperatorCertificateLifetime Duration `toml:"operator_certificate_lifetime"`
	Monitoring
	// GatewayAddress lists the company's gateways, the preferred one first. The default is the one in its replica.
	GatewayAddress AddressList `toml:"gateway_address,omitempty"`
	// DialAddresses overrides the client addresses of the member list, by company name.
	DialAddresses map[string]string `toml:"dial_addresses,omitempty"`
	JWTLogins     []JWTLogin        `toml:"jwt_login,omitempty"`
}

// NewIssuer returns the defaults of an issuer's configuration.
func NewIssuer() *Issuer {
	return &Issuer{
		WorkloadCertificateLifetime: Duration{DefaultWorkloadCertificateLifetime},
		OperatorCertificateLifetime: Duration{DefaultOperatorCertificateLifetime},
	}
}

// LoadIssuer reads an issuer's configuration file.
func LoadIssuer(path string) (*Issuer, error) { return loadDocument(path, NewIssuer()) }

func (i *Issuer) validate(fields *validator) {
	fields.requireText("company", i.Company)
	fields.resolvePath("genesis_file", &i.GenesisFile)
	if i.TrustFile != "" {
		fields.resolvePath("trust_file", &i.TrustFile)
	}
	fields.resolvePath("data_directory", &i.DataDirectory)
	fields.requireAddress("listen_address", i.ListenAddress)
	fields.resolvePath("authority_file", &i.AuthorityFile)
	fields.resolvePath("wrapping_key_file", &i.WrappingKeyFile)
	fields.resolveOptionalPath(&i.KeyPassphraseFile)
	if len(i.KeyDecryptCommand) > 0 && strings.Contains(i.KeyDecryptCommand[0], "/") {
		fields.resolvePath("key_decrypt_command", &i.KeyDecryptCommand[0])
	}
	fields.resolvePath("enrollment_certificate_file", &i.EnrollmentCertificateFile)
	fields.requireCertificateLifetime("workload_certificate_lifetime", i.WorkloadCertificateLifetime)
	fields.requireCertificateLifetime("operator_certificate_lifetime", i.OperatorCertificateLifetime)
	for index := range i.JWTLogins {
		i.JWTLogins[index].validate(fields, fmt.Sprintf("jwt_login[%d].", index))
	}
	i.validateAddresses(fields)
	fields.checkGatewayAddress(i.GatewayAddress)
	fields.requireDialAddresses("dial_addresses", i.DialAddresses)
}

// FindCompany returns the member index for the company field of a configuration, after checking
// that the keys of its dial_addresses table name members too.
func FindCompany(members *membership.MemberList, company string, dialAddresses map[string]string) (int, error) {
	for _, name := range slices.Sorted(maps.Keys(dialAddresses)) {
		if members.FindMember(name) < 0 {
			return 0, fmt.Errorf("%w: dial_addresses: %q is not in the member list", ErrInvalid, name)
		}
	}
	member := members.FindMember(company)
	if member < 0 {
		return 0, fmt.Errorf("%w: company: %q is not in the member list", ErrInvalid, company)
	}
	return member, nil
}

// Package provisioning creates a cluster without a dealer. Each company runs CreateCompany in its own
// directory and gives the others one public description. AssembleGenesis gives anyone the same record
// from those. The companies compare its cluster ID out of band, and each runs SignGenesis, and then
// JoinCluster with all the signatures.
package provisioning

// Paths within a company's directory.
const (
	DescriptionFile   = "company.json"
	GenesisFile       = "genesis.bin"
	TrustFile         = "trust.toml"
	ClientConfigFile  = "client.toml"
	ReplicaConfigFile = "replica.toml"
	IssuerConfigFile  = "issuer.toml"
	// For a restore, the operator copies the trust files that the servers keep current to these names.
	ReplicaTrustCopyFile = "replica-trust.toml"
	IssuerTrustCopyFile  = "issuer-trust.toml"
	// ReplacedCertificatesFile lists what `company reissue` has replaced, so that a later one can revoke it.
	ReplacedCertificatesFile = "replaced-certificates.json"

	ReplicaDataDirectory = "replica"
	IssuerDataDirectory  = "issuer"

	keyDirectory              = "keys"
	OperatorFile              = keyDirectory + "/operator.pem"
	OperatorCertificateFile   = keyDirectory + "/operator-certificate.pem"
	EnrollmentFile            = keyDirectory + "/enrollment.pem"
	EnrollmentCertificateFile = keyDirectory + "/enrollment-certificate.pem"
	IssuerAuthorityFile       = keyDirectory + "/issuer-authority.pem"
	IssuerWrappingKeyFile     = keyDirectory + "/issuer-wrapping-key.pem"

	// No process reads OfflineDirectory. Its owner moves it to offline storage.
	OfflineDirectory = "offline"
	RootFile         = OfflineDirectory + "/root.pem"
	RecoveryKeyFile  = recoveryKeyPrefix + ".pem"
	// RecoveryKeyPattern also matches the recovery keys of later roots.
	RecoveryKeyPattern = recoveryKeyPrefix + "*.pem"
	recoveryKeyPrefix  = OfflineDirectory + "/recovery-wrapping-key"
)

// stagedSigningKeyFiles hold the genesis signing keys until JoinCluster moves them to the replica.
var stagedSigningKeyFiles = [2]string{keyDirectory + "/genesis-active.pem", keyDirectory + "/genesis-standby.pem"}

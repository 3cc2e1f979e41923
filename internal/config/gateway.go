package config

// Gateway configures `heptad gateway`.
type Gateway struct {
	Company       string `toml:"company"`
	ListenAddress string `toml:"listen_address"`
	// TrustFile holds the latest member list that the process knows, and is updated (R7).
	TrustFile string `toml:"trust_file"`
	// CredentialFile holds a key pair with the role pki.RoleGateway.
	CredentialFile string `toml:"credential_file"`
	Monitoring
	// DialAddresses overrides the client addresses of the member list, by company name.
	DialAddresses map[string]string `toml:"dial_addresses,omitempty"`
}

// LoadGateway reads a gateway's configuration file.
func LoadGateway(path string) (*Gateway, error) { return loadDocument(path, &Gateway{}) }

func (g *Gateway) validate(fields *validator) {
	fields.requireText("company", g.Company)
	fields.requireAddress("listen_address", g.ListenAddress)
	fields.resolvePath("trust_file", &g.TrustFile)
	fields.resolvePath("credential_file", &g.CredentialFile)
	g.validateAddresses(fields)
	fields.requireDialAddresses("dial_addresses", g.DialAddresses)
}

package config

// OIDC describes the company's provider to `heptad login`.
type OIDC struct {
	// Issuer is the URL for OIDC discovery. ClientID is the audience of the provider's ID tokens.
	Issuer   string `toml:"issuer"`
	ClientID string `toml:"client_id"`
	// ClientSecretFile is for a provider that requires a secret even of a native application.
	ClientSecretFile string `toml:"client_secret_file,omitempty"`
	// Scopes are requested besides "openid". The default is "email" and "profile".
	Scopes []string `toml:"scopes,omitempty"`
	// CAFile holds the CAs of the provider's HTTPS server, in place of the system's.
	CAFile string `toml:"ca_file,omitempty"`
	// RedirectURL is an http URL on loopback. The default has the path /callback and any free port.
	RedirectURL string `toml:"redirect_url,omitempty"`
}

func (o *OIDC) validate(fields *validator) {
	fields.requireText("oidc.issuer", o.Issuer)
	fields.requireText("oidc.client_id", o.ClientID)
	fields.resolveOptionalPath(&o.ClientSecretFile)
	fields.resolveOptionalPath(&o.CAFile)
}

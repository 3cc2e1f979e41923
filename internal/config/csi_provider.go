package config

import "time"

// CSIProvider configures `heptad csi-provider`. Any client configuration is valid, and its identity is never used.
type CSIProvider struct {
	Client
	// Audience selects one of the service account tokens that the driver sends.
	Audience string `toml:"audience"`
	// Timeout bounds one mount.
	Timeout Duration `toml:"timeout"`
	Monitoring
}

// LoadCSIProvider reads a CSI provider's configuration file.
func LoadCSIProvider(path string) (*CSIProvider, error) {
	return loadDocument(path, &CSIProvider{Audience: "heptad", Timeout: Duration{10 * time.Second}})
}

func (p *CSIProvider) validate(fields *validator) {
	fields.isIdentityOptional = true
	p.Client.validate(fields)
	fields.requireText("audience", p.Audience)
	fields.requireCondition("timeout", p.Timeout.Duration > 0, `must be a positive duration like "10s"`)
	p.validateAddresses(fields)
}

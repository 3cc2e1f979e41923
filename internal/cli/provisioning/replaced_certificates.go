package provisioning

import (
	"crypto/x509"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// ScheduleRevocations lists the issuer's CA and the first operator in the description in directory, so that its
// publication revokes them. It precedes ReissueCredentials, which overwrites them. It returns the files
// from which it could read no certificate.
func ScheduleRevocations(directory, rootPath string, now time.Time) (unreadablePaths []string, err error) {
	builder, description, err := openCompanyForNewKeys(directory, rootPath, now)
	if err != nil {
		return nil, err
	}
	for _, name := range []string{IssuerAuthorityFile, OperatorFile} {
		chain, err := config.LoadFile(builder.getPath(name), pki.DecodeChain)
		if err == nil {
			_, err = x509.ParseCertificates(slices.Concat(chain.Certificates...))
		}
		switch {
		case err != nil || len(chain.Certificates) == 0:
			unreadablePaths = append(unreadablePaths, builder.getPath(name))
		case !slices.ContainsFunc(description.PendingRevocations, chain.EqualVT):
			description.PendingRevocations = append(description.PendingRevocations, chain)
		}
	}
	return unreadablePaths, config.SaveDescription(filepath.Join(directory, DescriptionFile), description)
}

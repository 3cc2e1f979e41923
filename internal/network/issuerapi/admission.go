package issuerapi

import (
	"context"
	"crypto/x509"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// admission is a successful call of Config.CheckAdmission.
type admission struct {
	chain     *wire.CertificateChain
	startTime time.Time
}

// checkAdmission requires a check of certificates that started after minStartTime, unless that is zero. So the
// calls that wait for a connection share a check, and none overlooks a revocation that preceded it.
func (e *endpoint) checkAdmission(ctx context.Context, certificates []*x509.Certificate, minStartTime time.Time) error {
	if minStartTime.IsZero() {
		return nil
	}
	if e.config.CheckAdmission == nil {
		return fmt.Errorf("%w: Config.CheckAdmission is nil", ErrInvalid)
	}
	check := &admission{chain: &wire.CertificateChain{}, startTime: time.Now()}
	for _, certificate := range certificates {
		check.chain.Certificates = append(check.chain.Certificates, certificate.Raw)
	}
	if last := e.lastAdmission.Load(); last != nil && last.startTime.After(minStartTime) && last.chain.EqualVT(check.chain) {
		return nil
	}
	if err := e.config.CheckAdmission(ctx, check.chain); err != nil {
		return err
	}
	e.lastAdmission.Store(check)
	return nil
}

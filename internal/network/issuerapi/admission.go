package issuerapi

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// maxAdmissionCheckCount bounds the concurrent checks of one issuer. Further logins wait, and then share one.
const maxAdmissionCheckCount = 2

// admission is a successful call of Config.CheckAdmission.
type admission struct {
	chain     *wire.CertificateChain
	startTime time.Time
}

// admissionError is a failure of Config.CheckAdmission. It matches ErrUnavailable, because the call can be repeated,
// but its message does not attribute the failure to the issuer.
type admissionError struct{ error }

func (e admissionError) Unwrap() []error { return []error{e.error, ErrUnavailable} }

// checkAdmission requires a check of certificates that started after call.admissionTime, unless that is zero. So the
// calls that wait for a permit share a check, and none overlooks a revocation that preceded it.
func (e *endpoint) checkAdmission(ctx context.Context, certificates []*x509.Certificate, call *pendingCall) error {
	minStartTime := call.admissionTime
	if minStartTime.IsZero() {
		return nil
	}
	if call.resetHedge != nil { // The call waits for the cluster, as it would at any other issuer.
		call.resetHedge(stallTimeout)
		defer call.resetHedge(hedgeDelay)
	}
	if e.caller.config.CheckAdmission == nil {
		return fmt.Errorf("%w: Config.CheckAdmission is nil", ErrInvalid)
	}
	select {
	case e.admissionPermits <- struct{}{}:
		defer func() { <-e.admissionPermits }()
	case <-ctx.Done():
		return admissionError{fmt.Errorf("wait for other checks of the issuer's certificate: %w", ctx.Err())}
	}
	check := &admission{chain: &wire.CertificateChain{}, startTime: time.Now()}
	for _, certificate := range certificates {
		check.chain.Certificates = append(check.chain.Certificates, certificate.Raw)
	}
	if last := e.lastAdmission.Load(); last != nil && last.startTime.After(minStartTime) && last.chain.EqualVT(check.chain) {
		return nil
	}
	switch err := e.caller.config.CheckAdmission(ctx, check.chain); {
	case errors.Is(err, ErrDenied):
		return err
	case err != nil:
		return admissionError{err}
	}
	e.lastAdmission.Store(check)
	return nil
}

package issuer

import (
	"reflect"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/reload"
)

// reloadLoginRules applies the jwt_login rules of next to later logins, unless another field has changed.
func (s *service) reloadLoginRules(next *config.Issuer) error {
	withInitialRules := *next
	withInitialRules.JWTLogins = s.settings.JWTLogins
	if !reflect.DeepEqual(&withInitialRules, s.settings) {
		return reload.ErrRestartRequired
	}
	verifier, err := s.logins.Load().WithRules(next.JWTLogins, s.logger)
	if err == nil {
		s.logins.Store(verifier)
	}
	return err
}

package issuer

import (
	"crypto/sha256"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxUnwrappedKeyCount covers three versions in each of 20,000 namespaces.
const maxUnwrappedKeyCount = 1 << 16

// unwrapInput is everything on which the result of openWraps depends.
type unwrapInput struct {
	id          envelope.DataKeyID
	wrapsDigest wire.Digest
}

// openWraps returns the data key in wraps that the cluster has just returned for a caller. It memoizes only the
// decryption, so each call still needs the cluster's authorization.
func (s *service) openWraps(id envelope.DataKeyID, wrapped *wire.WrappedDataKey) (envelope.DataKey, error) {
	input := unwrapInput{id: id, wrapsDigest: sha256.Sum256(wire.Encode(wrapped))}
	if key, isCached := s.unwrappedKeys.Get(input); isCached {
		return key, nil
	}
	key, err := s.wrappingKeys.UnwrapAny(id, envelope.Recipient{Company: s.settings.Company, Role: pki.RoleIssuer}, wrapped)
	if err == nil {
		s.unwrappedKeys.Add(input, key)
	}
	return key, err
}

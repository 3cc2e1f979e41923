package client

import (
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// addFallbacks lets the install of key succeed after concurrent ones, as a later version (S4).
func (t *Trust) addFallbacks(record *wire.Namespace, key writeKey) error {
	name := key.name
	for range wire.MaxFallbackInstallCount {
		name.Version++
		later, err := t.buildInstall(record, name, key.key)
		if err != nil {
			return err
		}
		fallback := &wire.FallbackInstall{Commitment: later.Commitment, Wraps: later.Wraps}
		key.install.Fallbacks = append(key.install.Fallbacks, fallback)
	}
	return nil
}

// cacheInstalledKeys takes the results of the successful transaction, which hold the version that each install got.
func (t *encryptedTransaction) cacheInstalledKeys(cache *dataKeyCache, results []*wire.OperationResult) {
	for index, step := range t.message.Operations[:min(len(t.message.Operations), len(results))] {
		if install := step.GetInstallDataKey(); install != nil {
			name := issuerapi.DataKeyName{Namespace: install.Namespace, Version: results[index].Version}
			cache.addKey(name, t.findKey(install.Namespace).key)
		}
	}
}

// findInstalledKey returns a cached key with the version of next or of one of its fallbacks.
func (s *Session) findInstalledKey(next issuerapi.DataKeyName) (key writeKey, isFound bool) {
	for name := next; name.Version <= next.Version+wire.MaxFallbackInstallCount; name.Version++ {
		if dataKey, isUsable := s.client.dataKeys.findWriteKey(name, s.id); isUsable {
			return writeKey{name: name, key: dataKey}, true
		}
	}
	return writeKey{}, false
}

package client

import "github.com/rivenmoor/heptad/internal/network/issuerapi"

// IgnoresMissingKeyReports reports whether a read of key would ask its gateway for no report.
func (s *Session) IgnoresMissingKeyReports(key string) bool {
	_, isFetchAllowed := keyFetcher{s}.GetHeldKeys(key)
	return !isFetchAllowed
}

// HasDataKey reports whether the session's Client has cached a data key.
func (s *Session) HasDataKey(scope string, version uint64) bool {
	_, isCached := s.client.dataKeys.findKey(issuerapi.DataKeyName{Namespace: scope, Version: version})
	return isCached
}

// HoldEarlyFetch registers a background fetch of the session that lasts until the call of end.
func (s *Session) HoldEarlyFetch(scope string, version uint64) (end func()) {
	name := issuerapi.DataKeyName{Namespace: scope, Version: version}
	s.client.dataKeys.startFetch(name, s)
	return func() { s.client.dataKeys.endFetch(name) }
}

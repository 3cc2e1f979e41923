package agent

import "sync"

// loginShares counts the logins that may wait for the whole timeout in a stalled queue. One provider's may hold a
// quarter of the connection limit, and all three quarters, so two failing providers leave a third its share.
type loginShares struct {
	mutex      sync.Mutex
	byProvider map[string]int
	totalCount int
}

func (s *loginShares) tryAcquire(provider string, connectionLimit int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if share := connectionLimit / 4; s.byProvider[provider] >= share || s.totalCount >= 3*share {
		return false
	}
	if s.byProvider == nil {
		s.byProvider = map[string]int{}
	}
	s.byProvider[provider]++
	s.totalCount++
	return true
}

func (s *loginShares) release(provider string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.totalCount--
	if s.byProvider[provider]--; s.byProvider[provider] == 0 {
		delete(s.byProvider, provider)
	}
}

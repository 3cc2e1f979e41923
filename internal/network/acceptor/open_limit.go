package acceptor

import (
	"net/netip"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	// One part in unauthenticatedShareCount of MaxOpen stays free for new connections.
	unauthenticatedShareCount = 8
	// Finding the largest source takes a pass over all connections, so each pass evicts one in evictionShareCount.
	evictionShareCount = 256
)

// EndLinkAuthentication is EndAuthentication for a server's connection, which no host can displace.
func (c *Conn) EndLinkAuthentication() {
	c.acceptor.mutex.Lock()
	c.isLink = true
	c.acceptor.mutex.Unlock()
	c.EndAuthentication()
}

// limitAuthenticated needs a.mutex, and follows the authentication of added. Beyond the limit it closes the oldest hosts'
// connections from the address that has most. A gateway does not know identities, and a leaked client that is idle does not dial again.
func (a *Acceptor) limitAuthenticated(added *Conn) {
	if a.MaxOpen == 0 || a.authenticated.Len() <= a.MaxOpen-a.MaxOpen/unauthenticatedShareCount {
		return
	}
	bySource := map[netip.Prefix][]*Conn{}
	var largest []*Conn
	for element := a.authenticated.Front(); element != nil; element = element.Next() {
		if host := element.Value.(*Conn); !host.isLink {
			source := transport.GetSource(host.TCP.RemoteAddr())
			bySource[source] = append(bySource[source], host)
			if len(bySource[source]) > len(largest) {
				largest = bySource[source]
			}
		}
	}
	if largest == nil {
		largest = []*Conn{added}
	}
	for _, evicted := range largest[:1+len(largest)/evictionShareCount] {
		evicted.moveTo(nil)
		evicted.close()
	}
}

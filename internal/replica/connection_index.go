package replica

import (
	"maps"
	"slices"
	"sync"
)

// connectionIndex finds the client connection that a relay ticket names.
type connectionIndex struct {
	mutex       sync.RWMutex
	connections map[uint64]*clientConn
}

func (i *connectionIndex) add(client *clientConn) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.connections == nil {
		i.connections = map[uint64]*clientConn{}
	}
	if id := client.relayKey.ConnectionID; i.connections[id] == nil {
		i.connections[id] = client
	}
}

func (i *connectionIndex) remove(client *clientConn) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if id := client.relayKey.ConnectionID; i.connections[id] == client {
		delete(i.connections, id)
	}
}

func (i *connectionIndex) find(id uint64) *clientConn {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	return i.connections[id]
}

func (i *connectionIndex) list() []*clientConn {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	return slices.Collect(maps.Values(i.connections))
}

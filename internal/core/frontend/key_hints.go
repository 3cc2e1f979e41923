package frontend

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxHintedNamespaceCount bounds the namespaces for which one connection awaits a hint. A further one replaces the oldest.
const maxHintedNamespaceCount = 256

// maxHintsPerRead covers the concurrent installs after two revocations (S4), and bounds what a former reader learns.
const maxHintsPerRead = 2 * (1 + wire.MaxFallbackInstallCount)

// keyHints tells hosts of new data keys in the namespaces that they use, so that they can fetch such a key beside their
// next request instead of after it (S5). Only the member that returns a host's results does so. An authorized
// read is followed by at most maxHintsPerRead hints for its namespace.
type keyHints struct {
	// mutex also guards Connection.hintedNamespaces.
	mutex       sync.RWMutex
	byNamespace map[string]*namespaceReaders
}

type namespaceReaders struct {
	namespace   string
	connections []*Connection
}

// hintedNamespace is a namespace for which a connection awaits hints.
type hintedNamespace struct {
	readers *namespaceReaders
	// hintCount is the number of hints since the connection's last read.
	hintCount int
}

// findHintedNamespace requires keyHints.mutex, and returns an index of c.hintedNamespaces or -1.
func (c *Connection) findHintedNamespace(readers *namespaceReaders) int {
	return slices.IndexFunc(c.hintedNamespaces, func(hinted hintedNamespace) bool { return hinted.readers == readers })
}

// recordRead takes an authorized query whose result goes to reader.
func (h *keyHints) recordRead(reader *Connection, query *wire.Query) {
	status := query.GetDataKeyStatus()
	namespace := operation.CutNamespace(cmp.Or(query.GetGet().GetKey(), status.GetKey(), status.GetNamespace()))
	if namespace == "" {
		return
	}
	h.mutex.RLock()
	isRecorded := slices.Contains(reader.hintedNamespaces, hintedNamespace{readers: h.byNamespace[namespace]})
	h.mutex.RUnlock()
	if !isRecorded {
		h.addReader(reader, namespace)
	}
}

func (h *keyHints) addReader(reader *Connection, namespace string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	readers := h.byNamespace[namespace]
	if reader.isClosed.Load() {
		return
	}
	if index := reader.findHintedNamespace(readers); index >= 0 {
		reader.hintedNamespaces[index].hintCount = 0
		return
	}
	if len(reader.hintedNamespaces) == maxHintedNamespaceCount {
		h.removeReader(reader, reader.hintedNamespaces[0].readers)
		reader.hintedNamespaces = slices.Delete(reader.hintedNamespaces, 0, 1)
	}
	if readers == nil {
		readers = &namespaceReaders{namespace: strings.Clone(namespace)} // The query aliases its frame.
		h.byNamespace[readers.namespace] = readers
	}
	readers.connections = append(readers.connections, reader)
	reader.hintedNamespaces = append(reader.hintedNamespaces, hintedNamespace{readers: readers})
}

// removeReader requires h.mutex, and leaves reader.hintedNamespaces to the caller.
func (h *keyHints) removeReader(reader *Connection, readers *namespaceReaders) {
	readers.connections = deleteElement(readers.connections, reader)
	if len(readers.connections) == 0 {
		delete(h.byNamespace, readers.namespace)
	}
}

func deleteElement[Element comparable](elements []Element, deleted Element) []Element {
	return slices.DeleteFunc(elements, func(element Element) bool { return element == deleted })
}

func (h *keyHints) removeConnection(closed *Connection) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, hinted := range closed.hintedNamespaces {
		h.removeReader(closed, hinted.readers)
	}
	closed.hintedNamespaces = nil
}

// takeReaders returns the connections that await a hint for namespace, and forgets those that get their last.
func (h *keyHints) takeReaders(namespace string) []*Connection {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	readers := h.byNamespace[namespace]
	if readers == nil {
		return nil
	}
	recipients := readers.connections
	readers.connections = nil
	for _, reader := range recipients {
		index := reader.findHintedNamespace(readers)
		reader.hintedNamespaces[index].hintCount++
		if reader.hintedNamespaces[index].hintCount < maxHintsPerRead {
			readers.connections = append(readers.connections, reader)
		} else {
			reader.hintedNamespaces = slices.Delete(reader.hintedNamespaces, index, index+1)
		}
	}
	if len(readers.connections) == 0 {
		delete(h.byNamespace, namespace)
	}
	return recipients
}

// queueHints takes the data keys that a block has installed.
func (h *keyHints) queueHints(installs []*wire.DataKeyHint, effects *Effects) {
	for _, install := range installs {
		message := &wire.ReplicaMessage{Body: &wire.ReplicaMessage_DataKeyHint{DataKeyHint: install}}
		for _, reader := range h.takeReaders(operation.CutNamespace(install.Namespace)) {
			reader.QueueMessage(message, effects)
		}
	}
}

package frontend

import (
	"slices"
	"strings"
	"sync"

	"github.com/rivenmoor/heptad/internal/wire"
)

// maxHintedNamespaceCount bounds the namespaces for which one connection awaits a hint. A further one replaces the oldest.
const maxHintedNamespaceCount = 256

// keyHints tells hosts of new data keys in the namespaces that they use, so that they can fetch such a key beside their
// next request instead of after it (S5). Only the member that returns a host's results does so. Each hint follows
// an authorized read since the namespace's previous hint.
type keyHints struct {
	// mutex also guards Connection.hintedNamespaces.
	mutex       sync.RWMutex
	byNamespace map[string]*namespaceReaders
}

type namespaceReaders struct {
	namespace   string
	connections []*Connection
}

// cutNamespace returns the first two segments of name.
func cutNamespace(name string) string {
	company, rest, _ := strings.Cut(name, "/")
	if length := strings.IndexByte(rest, '/'); length >= 0 {
		return name[:len(company)+1+length]
	}
	return name
}

// recordRead takes an authorized query whose result goes to reader.
func (h *keyHints) recordRead(reader *Connection, query *wire.Query) {
	namespace := cutNamespace(query.GetGet().GetKey() + query.GetDataKeyStatus().GetKey())
	if namespace == "" {
		return
	}
	h.mutex.RLock()
	isRecorded := slices.Contains(reader.hintedNamespaces, h.byNamespace[namespace])
	h.mutex.RUnlock()
	if !isRecorded {
		h.addReader(reader, namespace)
	}
}

func (h *keyHints) addReader(reader *Connection, namespace string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	readers := h.byNamespace[namespace]
	if reader.isClosed.Load() || slices.Contains(reader.hintedNamespaces, readers) {
		return
	}
	if len(reader.hintedNamespaces) == maxHintedNamespaceCount {
		h.removeReader(reader, reader.hintedNamespaces[0])
		reader.hintedNamespaces = slices.Delete(reader.hintedNamespaces, 0, 1)
	}
	if readers == nil {
		readers = &namespaceReaders{namespace: strings.Clone(namespace)} // The query aliases its frame.
		h.byNamespace[readers.namespace] = readers
	}
	readers.connections = append(readers.connections, reader)
	reader.hintedNamespaces = append(reader.hintedNamespaces, readers)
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
	for _, readers := range closed.hintedNamespaces {
		h.removeReader(closed, readers)
	}
	closed.hintedNamespaces = nil
}

// takeReaders returns the connections that await a hint for namespace, and forgets them.
func (h *keyHints) takeReaders(namespace string) []*Connection {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	readers := h.byNamespace[namespace]
	if readers == nil {
		return nil
	}
	delete(h.byNamespace, namespace)
	for _, reader := range readers.connections {
		reader.hintedNamespaces = deleteElement(reader.hintedNamespaces, readers)
	}
	return readers.connections
}

// queueHints takes the data keys that a block has installed.
func (h *keyHints) queueHints(installs []*wire.DataKeyHint, effects *Effects) {
	for _, install := range installs {
		message := &wire.ReplicaMessage{Body: &wire.ReplicaMessage_DataKeyHint{DataKeyHint: install}}
		for _, reader := range h.takeReaders(cutNamespace(install.Namespace)) {
			reader.QueueMessage(message, effects)
		}
	}
}

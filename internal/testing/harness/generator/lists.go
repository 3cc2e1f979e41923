package generator

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// Lister is a Target that supports list in a mix.
type Lister interface {
	// ListPage returns up to limit names of the keys in namespace that have a value and follow after.
	ListPage(ctx context.Context, session int, namespace, after string, limit int) (Page, error)
}

// Page is a verified part of a list.
type Page struct {
	Names []string
	// NextAfter is the last name that the page covers, or empty if it covers the rest of the namespace.
	NextAfter  string
	LastChange uint64
}

// observations collects the operations whose number is not known in advance.
type observations struct {
	mutex      sync.Mutex
	operations []history.Operation
}

func (o *observations) appendOperations(operations ...history.Operation) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.operations = append(o.operations, operations...)
}

// sortKeysByName returns the keys of each namespace in name order.
func (d *Dataset) sortKeysByName(keyCount int) [][]uint32 {
	sorted := make([][]uint32, len(d.Namespaces))
	for key := range uint32(keyCount) {
		sorted[int(key)%len(sorted)] = append(sorted[int(key)%len(sorted)], key)
	}
	for _, keys := range sorted {
		slices.SortFunc(keys, compareKeyNames)
	}
	return sorted
}

// compareKeyNames orders two keys of one namespace as BuildKey's results are ordered.
func compareKeyNames(a, b uint32) int { return cmp.Compare(a*keyMultiplier, b*keyMultiplier) }

// sendList lists up to limit names after the key of request, which only holds the times. The history
// gets one operation for each key that a page covers, whether or not the page names it.
func (g *Generator) sendList(ctx context.Context, session int, request *history.Operation, limit int) error {
	namespaceIndex := int(request.Key) % len(g.dataset.Namespaces)
	keys := g.keysByName[namespaceIndex]
	start, _ := slices.BinarySearchFunc(keys, request.Key, compareKeyNames)
	keys = keys[start+1:]
	request.InvokeNs = g.readClock()
	for after := g.dataset.BuildKey(request.Key); after != "" && limit > 0; {
		operation := history.Operation{Kind: history.List, Machine: g.machine, Key: request.Key, InvokeNs: g.readClock()}
		page, err := g.target.(Lister).ListPage(ctx, session, g.dataset.Namespaces[namespaceIndex], after, limit)
		request.ReturnNs = g.readClock()
		if err != nil {
			g.countError(err)
			return err
		}
		operation.ReturnNs, operation.LastChange = request.ReturnNs, page.LastChange
		keys = g.recordPage(operation, page, keys)
		after, limit = page.NextAfter, limit-len(page.Names)
	}
	return nil
}

// recordPage returns the keys that follow the page.
func (g *Generator) recordPage(operation history.Operation, page Page, keys []uint32) []uint32 {
	operations := make([]history.Operation, 0, len(page.Names)+1)
	names := page.Names
	for ; len(keys) > 0; keys = keys[1:] {
		name := g.dataset.BuildKey(keys[0])
		if page.NextAfter != "" && name > page.NextAfter {
			break
		}
		operation.Key, operation.Outcome = keys[0], history.NotFound
		if len(names) > 0 && names[0] == name {
			operation.Outcome, names = history.OK, names[1:]
		}
		operations = append(operations, operation)
	}
	if len(names) > 0 { // A name is invented, repeated, out of order or out of range.
		operation.Outcome = history.Corrupt
		operations = []history.Operation{operation}
	}
	g.observations.appendOperations(operations...)
	return keys
}

package client

import (
	"context"
	"path"
	"slices"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// keyCheck reads the scope of each put of a transaction, and the status of each scope's data key. Even a rejected write
// shows its ciphertext to every replica, so every attempt has one (S4).
type keyCheck struct {
	session     *Session
	transaction *encryptedTransaction
	operations  []Operation
	// These are by operation. scopes aliases namespaces until a put turns out to have another scope.
	namespaces, scopes []string
	// dividedNamespaces have scopes inside them.
	dividedNamespaces []string
}

// run fills c.transaction.keys and c.scopes. It takes one round trip, and a second one if the transaction has several
// puts in a namespace with scopes.
func (c *keyCheck) run(ctx context.Context) error {
	var firstPuts, otherPuts []int
	for index, step := range c.operations {
		hasSameNamespace := func(other int) bool { return c.namespaces[other] == c.namespaces[index] }
		if step.kind == kindPut && !slices.ContainsFunc(firstPuts, hasSameNamespace) {
			firstPuts = append(firstPuts, index)
		}
	}
	if err := c.checkPuts(ctx, firstPuts); err != nil || len(c.dividedNamespaces) == 0 {
		return err
	}
	for index, step := range c.operations {
		isUnchecked := step.kind == kindPut && !slices.Contains(firstPuts, index)
		if isUnchecked && slices.Contains(c.dividedNamespaces, c.namespaces[index]) {
			otherPuts = append(otherPuts, index)
		}
	}
	return c.checkPuts(ctx, otherPuts)
}

// checkPuts takes indexes of c.operations.
func (c *keyCheck) checkPuts(ctx context.Context, indexes []int) error {
	if len(indexes) == 0 {
		return nil
	}
	return c.session.renewer.runAdmitted(ctx, func() error {
		answers, err := c.session.replicas.ReadAll(ctx, c.buildQueries(ctx, indexes))
		if err != nil {
			c.transaction.failedIndex = indexes[0]
			return convertReadError(err, c.namespaces[indexes[0]])
		}
		for position, answer := range answers {
			if err := c.addAnswer(indexes[position], answer); err != nil {
				c.transaction.failedIndex = indexes[position]
				return err
			}
		}
		return nil
	})
}

func (c *keyCheck) buildQueries(ctx context.Context, indexes []int) []*wire.Query {
	queries, cache, previousParent := make([]*wire.Query, len(indexes)), c.session.client.dataKeys, ""
	for position, index := range indexes {
		key := c.operations[index].key
		likelyScope := c.session.prefetchDataKeys(ctx, key, c.namespaces[index])
		parent, _ := path.Split(key)
		queries[position] = buildDataKeyStatusQuery("")
		query := queries[position].GetDataKeyStatus()
		// Keys under one prefix usually share a scope, whose recipients are large.
		query.Key, query.IncludesRecipients = key, parent != previousParent
		query.UsableVersion, previousParent = cache.getWriteVersion(likelyScope), parent
	}
	return queries
}

func (c *keyCheck) addAnswer(index int, answer connpool.ReadResult) error {
	key, namespace, result := c.operations[index].key, c.namespaces[index], answer.Result
	switch result.Code {
	case wire.Code_CODE_OK:
	case wire.Code_CODE_DENIED:
		return convertCode(result.Code, key)
	default:
		return convertCode(result.Code, namespace)
	}
	scope := operation.GetDataKeyScope(key, namespace, result.ScopeLength)
	if result.HasScopes {
		if len(c.dividedNamespaces) == 0 {
			c.scopes = slices.Clone(c.scopes)
		}
		c.scopes[index], c.dividedNamespaces = scope, append(c.dividedNamespaces, namespace)
	}
	if c.transaction.findKey(scope) == nil {
		checked := writeKey{name: issuerapi.DataKeyName{Namespace: scope}, status: result.DataKeyStatus, record: result.Namespace}
		c.transaction.keys = append(c.transaction.keys, checked)
	}
	return nil
}

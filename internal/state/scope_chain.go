package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// scopeChain holds the scopes that contain a name, from its namespace inward. It is empty if the namespace is absent.
//
// A grant applies to all scopes inside its own, but its change writes only that one record. So whatever depends on outer
// grants, such as the recipients and the staleness of a data key, is derived from the chain (S6).
type scopeChain struct {
	// scopes has room for a namespace, its nested prefixes and a key.
	scopes [1 + wire.MaxScopeDepth + 1]*namespaceAccess
	length int
}

// getLengthBit returns the bit that stands for a name of this length in a set of lengths.
func getLengthBit(length int) uint64 { return 1 << (length % 64) }

// loadScopeChain fills chain, which is empty, for path, a valid full name, and its parsed form.
func (r *recordReader) loadScopeChain(chain *scopeChain, parsed operation.Key, path string) {
	chain.appendScope(r.loadNamespaceAccess(parsed.Namespace))
	namespace := chain.scopes[0].getRecord()
	if !hasScopes(namespace) || parsed.Name == "" {
		return
	}
	length := len(parsed.Namespace) + 1
	for range wire.MaxScopeDepth {
		segmentLength := strings.IndexByte(path[length:], '/') + 1
		if segmentLength == 0 {
			break
		}
		length += segmentLength
		if namespace.PrefixScopeLengths&getLengthBit(length) != 0 {
			chain.appendScope(r.loadNamespaceAccess(path[:length]))
		}
	}
	if namespace.KeyScopeLengths&getLengthBit(len(path)) != 0 && !strings.HasSuffix(path, "/") {
		chain.appendScope(r.loadNamespaceAccess(path))
	}
}

// hasScopes reports whether there can be a scope inside that of record.
func hasScopes(record *wire.NamespaceRecord) bool { return record.GetStalenessCount() > 0 }

// addStalenessCount makes the data keys of the scopes inside that of record stale, unless count is 0.
func addStalenessCount(record *wire.NamespaceRecord, count uint64) {
	if hasScopes(record) {
		record.StalenessCount += count
	}
}

func (c *scopeChain) appendScope(scope *namespaceAccess) {
	if scope != nil {
		c.scopes[c.length] = scope
		c.length++
	}
}

func (c *scopeChain) listScopes() []*namespaceAccess { return c.scopes[:c.length] }

func (c *scopeChain) listOuterScopes() []*namespaceAccess { return c.scopes[:max(0, c.length-1)] }

// getInnermost returns nil for an empty chain.
func (c *scopeChain) getInnermost() *namespaceAccess { return c.scopes[max(0, c.length-1)] }

// getScopeLength returns wire.VersionMetadata.ScopeLength for the innermost scope.
func (c *scopeChain) getScopeLength() uint32 {
	if c.length <= 1 {
		return 0
	}
	return uint32(len(c.getInnermost().name))
}

func (c *scopeChain) getChangeSequence() (sequence uint64) {
	for _, scope := range c.listScopes() {
		sequence = max(sequence, scope.record.ChangeSequence)
	}
	return sequence
}

// getNextExpiry returns the earliest expiry time of a grant, or 0.
func (c *scopeChain) getNextExpiry() (expiryNs int64) {
	for _, scope := range c.listScopes() {
		expiryNs = selectEarlierExpiry(expiryNs, scope.nextExpiryNs)
	}
	return expiryNs
}

// selectEarlierExpiry takes and returns times in which 0 means never.
func selectEarlierExpiry(firstNs, secondNs int64) int64 {
	return min(cmp.Or(firstNs, secondNs), cmp.Or(secondNs, firstNs))
}

// sumAccessVersions returns the access version of the innermost scope.
func (c *scopeChain) sumAccessVersions() (sum uint64) {
	for _, scope := range c.listScopes() {
		sum += scope.record.AccessVersion
	}
	return sum
}

func (c *scopeChain) sumOuterStaleness() (sum uint64) {
	for _, scope := range c.listOuterScopes() {
		sum += scope.record.StalenessCount
	}
	return sum
}

// getDataKeyStatus returns the shared status of the innermost scope's data key, or nil for an empty chain.
func (c *scopeChain) getDataKeyStatus() *wire.DataKeyStatus {
	record := c.getInnermost().getRecord()
	status := record.GetDataKeyStatus()
	if c.length <= 1 || status.IsStale {
		return status
	}
	isStale := c.sumOuterStaleness() != record.OuterStalenessSum
	for _, outer := range c.listOuterScopes() {
		isStale = isStale || outer.revocationNumber > record.RevocationNumber
	}
	if isStale {
		return &wire.DataKeyStatus{Version: status.Version, Commitment: status.Commitment, IsStale: true}
	}
	return status
}

// listScopeRecipients returns, sorted, the companies to whose issuers the innermost scope's data keys are wrapped now (S3).
func (r *recordReader) listScopeRecipients(chain *scopeChain) (companies []string) {
	if chain.length == 0 {
		return nil
	}
	namespace := chain.scopes[0].record
	companies = slices.Clone(namespace.RecipientCompanies)
	for _, scope := range chain.listScopes()[1:] {
		for _, company := range scope.record.RecipientCompanies {
			// Only a namespace has blocks, which the stored recipients of its scopes do not reflect.
			if !slices.Contains(companies, company) &&
				r.hasUnblockedGrant(scope.record, listDeniedPrincipals(namespace), r.members.FindMember(company)) {
				companies = append(companies, company)
			}
		}
	}
	slices.Sort(companies)
	return slices.DeleteFunc(companies, func(company string) bool { return !r.canReceiveWraps(company) })
}

// listMeteredRecipients is listScopeRecipients for execution.
func (e *executor) listMeteredRecipients(chain *scopeChain) []string {
	if chain.length > 1 {
		blockCount := len(chain.scopes[0].record.BlockedPrincipals)
		for _, scope := range chain.listScopes()[1:] {
			comparedCount := (len(scope.record.RecipientCompanies) - 1) * (len(scope.record.Grants) + blockCount)
			e.writes.workCount += int64(comparedCount / comparedPrincipalsPerWork)
		}
	}
	return e.listScopeRecipients(chain)
}

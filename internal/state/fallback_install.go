package state

import (
	"cmp"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// All writers that find a data key stale at the same time install the next version. A commitment and its wraps are
// bound to one version, so an install also holds those for the following versions, and is not ordered twice (S4).

type dataKeyName struct {
	scope   string
	version uint64
}

// selectFallback returns the install that follows the current data key, or install itself if no fallback applies.
func (e *executor) selectFallback(install *wire.InstallDataKey, current *wire.DataKeyStatus) *wire.InstallDataKey {
	if !e.rules.Has(rules.FallbackInstalls) || current.Version <= install.PreviousVersion {
		return install
	}
	index := current.Version - install.PreviousVersion - 1
	if index >= uint64(min(len(install.Fallbacks), wire.MaxFallbackInstallCount)) {
		return install
	}
	// An author cannot replace its own key, so the writer must get CODE_STALE_DATA_KEY and use that one.
	if !current.IsStale && e.loadDataKey(install.Namespace, current.Version).Author == e.signer.ID {
		return install
	}
	if e.fallbackVersions == nil {
		e.fallbackVersions = map[dataKeyName]uint64{}
	}
	e.fallbackVersions[dataKeyName{install.Namespace, install.PreviousVersion + 1}] = current.Version + 1
	return &wire.InstallDataKey{
		Namespace: install.Namespace, AccessVersion: install.AccessVersion, PreviousVersion: current.Version,
		Commitment: install.Fallbacks[index].Commitment, Wraps: install.Fallbacks[index].Wraps,
	}
}

// resolveDataKeyVersion returns the installed version of the data key that a put names as version.
func (e *executor) resolveDataKeyVersion(chain *scopeChain, version uint64) uint64 {
	return cmp.Or(e.fallbackVersions[dataKeyName{chain.getInnermost().name, version}], version)
}

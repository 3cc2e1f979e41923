package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildInstallWithFallbacks returns an install with one fallback above the limit, and a put under its data key.
func (f *fixture) buildInstallWithFallbacks() []*wire.Operation {
	step := f.buildInstall(f.owner, testNamespace)
	install := step.GetInstallDataKey()
	for index := range uint64(wire.MaxFallbackInstallCount + 1) {
		fallback := &wire.FallbackInstall{Commitment: []byte{byte(index)}, Wraps: install.CloneVT().Wraps}
		for _, wrap := range fallback.Wraps {
			wrap.DataKeyVersion += index + 1
		}
		install.Fallbacks = append(install.Fallbacks, fallback)
	}
	put := &wire.Put{Key: testKey, Ciphertext: []byte("x"), DataKeyVersion: install.PreviousVersion + 1}
	put.IsDataKeyFresh = true
	return []*wire.Operation{step, wrapPut(put)}
}

func (f *fixture) installAsOtherAuthor() {
	f.installDataKey(f.issueKey(0, pki.RoleOperator, "other"), testNamespace)
}

func TestFallbackInstallRenumbersOnlyThePutsOfItsTransaction(t *testing.T) {
	for index := range wire.MaxFallbackInstallCount {
		f := newFixture(t)
		readDataKeyVersion := func() uint64 {
			return f.readAsOwner(wire.NewGetQuery(testKey, 0)).Value.Version.DataKeyVersion
		}
		operations, initialVersion := f.buildInstallWithFallbacks(), f.readDataKeyStatus().Version
		for range index + 1 {
			f.installAsOtherAuthor()
		}
		f.applyOperations(operations...)
		status := f.readDataKeyStatus()
		require.Equal(t, initialVersion+uint64(index)+2, status.Version)
		require.Equal(t, []byte{byte(index)}, status.Commitment)
		require.Equal(t, status.Version, readDataKeyVersion())

		operations = f.buildInstallWithFallbacks()
		f.installAsOtherAuthor()
		block := f.buildBlock(f.signTransaction(f.owner, operations...), f.signTransaction(f.owner, operations[1]))
		_, err := f.machine.Execute(block)
		require.NoError(t, err)
		require.Equal(t, status.Version+2, f.readDataKeyStatus().Version)
		require.Equal(t, status.Version+1, readDataKeyVersion())
	}
}

func TestFallbackInstallIsRejected(t *testing.T) {
	for name, changeState := range map[string]func(f *fixture){
		"after too many installs": func(f *fixture) {
			for range wire.MaxFallbackInstallCount {
				f.installAsOtherAuthor()
			}
		},
		"after an install of the same author": func(f *fixture) { f.installDataKey(f.owner, testNamespace) },
		"after a new wrapping key": func(f *fixture) {
			keys := &wire.PublishWrappingKeys{IssuerKey: f.certifyWrappingKey(f.Companies[0], pki.RoleIssuer)}
			f.requireWrite(wire.Code_CODE_OK, f.issueKey(0, pki.RoleIssuer, ""), wrapPublish(keys))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			operations := f.buildInstallWithFallbacks()
			f.installAsOtherAuthor()
			changeState(f)
			f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, operations...)
		})
	}
}

func TestEarlierRevisionIgnoresFallbackInstalls(t *testing.T) {
	f := newFixture(t)
	f.rules = rules.Revision2
	operations := f.buildInstallWithFallbacks()
	f.installAsOtherAuthor()
	f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, operations...)
}

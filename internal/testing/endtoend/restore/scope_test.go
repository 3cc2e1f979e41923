package restore_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/wire"
)

// enrollWithoutGrant returns the client configuration of a new workload of org1.
func (d *drill) enrollWithoutGrant(name string) string {
	path := d.enrollWorkload(name)
	d.RequireCommand(0, "namespace", "revoke", "org1/default", "org1/"+name)
	return path
}

// backupContent is what a backup, or any replica, holds in order to decrypt.
type backupContent struct {
	commitments map[issuerapi.DataKeyName][]byte
	wraps       map[issuerapi.DataKeyName][]*wire.KeyWrap
	// ciphertexts holds every version of each key.
	ciphertexts map[string][][]byte
}

func (d *drill) readNewBackup(configPath string) backupContent {
	path := filepath.Join(d.t.TempDir(), "certified.backup")
	d.RequireCommand(0, "backup", "create", path, "--config", configPath)
	trust, err := config.LoadTrust(d.Companies[0].TrustPath)
	require.NoError(d.t, err)
	file, err := backup.Open(path, trust)
	require.NoError(d.t, err)
	content := backupContent{map[issuerapi.DataKeyName][]byte{}, map[issuerapi.DataKeyName][]*wire.KeyWrap{}, map[string][][]byte{}}
	require.NoError(d.t, file.GetReader().Scan([]byte("d"), []byte("x"), func(key, value []byte) bool {
		name, _, _ := bytes.Cut(key[1:], []byte{0})
		dataKey, wraps, record := &wire.DataKey{}, &wire.WrapsRecord{}, &wire.KeyRecord{Current: &wire.VersionRecord{}}
		switch key[0] { // The tables of internal/state/layout.go.
		case 'd':
			require.NoError(d.t, dataKey.UnmarshalVT(value))
			content.commitments[issuerapi.DataKeyName{Namespace: string(name), Version: dataKey.Version}] = dataKey.Commitment
		case 'w':
			require.NoError(d.t, wraps.UnmarshalVT(value))
			wrapped := issuerapi.DataKeyName{Namespace: string(name), Version: wraps.Wraps[0].DataKeyVersion}
			content.wraps[wrapped] = append(content.wraps[wrapped], wraps.Wraps...)
		case 'k':
			require.NoError(d.t, record.UnmarshalVT(value))
		case 'v':
			require.NoError(d.t, record.Current.UnmarshalVT(value))
		}
		content.ciphertexts[string(name)] = append(content.ciphertexts[string(name)], record.Current.Ciphertext)
		return true
	}))
	require.NoError(d.t, file.Close())
	return content
}

// keyHolder keeps every data key that it has ever obtained.
type keyHolder struct {
	keys       map[envelope.DataKey]bool
	obtainKeys func(content backupContent) []envelope.DataKey
}

// decryptValues obtains all keys that it can, and returns the distinct values that any of its keys decrypts.
func (h *keyHolder) decryptValues(content backupContent) (values []string) {
	for _, key := range h.obtainKeys(content) {
		h.keys[key] = true
	}
	for name, ciphertexts := range content.ciphertexts {
		for _, ciphertext := range ciphertexts {
			for key := range h.keys {
				if value, err := envelope.DecryptValue(key, name, bytes.Clone(ciphertext)); err == nil {
					values = append(values, string(value))
				}
			}
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// newWorkloadHolder asks the issuer of org1 for every data key in the backup.
func (d *drill) newWorkloadHolder(configPath string) *keyHolder {
	settings, err := config.LoadClient(configPath)
	require.NoError(d.t, err)
	credential, err := config.LoadCredential(settings.CredentialFile)
	require.NoError(d.t, err)
	issuer := issuerapi.NewCaller(issuerapi.Config{
		Address: d.Companies[0].IssuerAddress, ClusterID: d.Genesis.ClusterID, Members: d.Genesis.Epoch.MemberList, Company: "org1",
	})
	d.t.Cleanup(issuer.Close)
	return &keyHolder{keys: map[envelope.DataKey]bool{}, obtainKeys: func(content backupContent) (keys []envelope.DataKey) {
		results, err := issuer.UnwrapDataKeys(endtoend.NewContext(d.t), credential, slices.Collect(maps.Keys(content.commitments)))
		require.NoError(d.t, err)
		for _, result := range results {
			if result.Err != nil {
				require.ErrorIs(d.t, result.Err, issuerapi.ErrDenied)
			}
			keys = append(keys, result.Key)
		}
		return keys
	}}
}

// newCompanyHolder tries the private wrapping key of a company's issuer on every wrap in the backup.
func (d *drill) newCompanyHolder(member int) *keyHolder {
	encoded, err := os.ReadFile(filepath.Join(d.Companies[member].Directory, provisioning.IssuerWrappingKeyFile))
	require.NoError(d.t, err)
	privateKeys, err := envelope.DecodePrivateWrappingKeys(encoded)
	require.NoError(d.t, err)
	recipient := envelope.Recipient{Company: fmt.Sprint("org", member+1), Role: pki.RoleIssuer}
	return &keyHolder{keys: map[envelope.DataKey]bool{}, obtainKeys: func(content backupContent) (keys []envelope.DataKey) {
		for name, wraps := range content.wraps {
			id := envelope.DataKeyID{ClusterID: d.Genesis.ClusterID, Namespace: name.Namespace, Version: name.Version}
			wrapped := &wire.WrappedDataKey{DataKey: &wire.DataKey{Commitment: content.commitments[name]}, Wraps: wraps}
			if key, err := privateKeys.UnwrapAny(id, recipient, wrapped); err == nil {
				keys = append(keys, key)
			}
		}
		return keys
	}}
}

func TestS6GranteeDecryptsOnlyItsPrefixOfBackup(t *testing.T) {
	d := &drill{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t, directory: t.TempDir()}
	const prefix = "org1/default/pay/"
	archiverConfig, expiringConfig := d.enrollWithoutGrant("archiver"), d.enrollWithoutGrant("expiring")
	archiver, owner := d.newWorkloadHolder(archiverConfig), d.newCompanyHolder(0)
	removed := []*keyHolder{d.newWorkloadHolder(d.enrollWithoutGrant("removed")), d.newCompanyHolder(1)}
	expiring := []*keyHolder{d.newWorkloadHolder(expiringConfig), d.newCompanyHolder(2)}
	d.RequireCommand(0, "namespace", "grant", "org1", "org1/archiver", "--permission", "audit-backup")
	valueCount := 0
	putValues := func(phase string) backupContent {
		for _, name := range []string{"pay/db", "pay", "pay2/db", "payroll/db"} {
			d.RequireCommand(0, "kv", "put", "org1/default/"+name, name+" "+phase)
			valueCount++
		}
		content := d.readNewBackup(archiverConfig)
		require.Len(t, owner.decryptValues(content), valueCount)
		require.Empty(t, archiver.decryptValues(content))
		return content
	}
	requireValues := func(holders []*keyHolder, content backupContent, expected ...string) {
		for index, holder := range holders {
			require.Equal(t, expected, holder.decryptValues(content), "index=%d", index)
		}
	}

	d.RequireCommand(0, "kv", "put", prefix+"db", "a value that was replaced before the grants")
	valueCount++
	requireValues(slices.Concat(removed, expiring), putValues("1"))
	d.RequireCommand(0, "namespace", "grant", "org1/default/payroll/", "org4")
	for _, grantee := range []string{"org1/removed", "org2", "org1/expiring", "org3"} {
		d.RequireCommand(0, "namespace", "grant", prefix, grantee, "--permission", "read-write")
	}
	requireValues(slices.Concat(removed, expiring), putValues("2"), "pay/db 1", "pay/db 2")

	d.RequireCommand(0, "namespace", "revoke", prefix, "org2")
	d.RequireCommand(0, "kv", "put", prefix+"db", "pay/db 2") // So that each removal alone must make a key stale.
	requireValues(removed, d.readNewBackup(archiverConfig), "pay/db 1", "pay/db 2")
	d.RequireCommand(0, "namespace", "revoke", prefix, "org1/removed")
	content := putValues("3")
	requireValues(removed, content, "pay/db 1", "pay/db 2")
	requireValues(expiring, content, "pay/db 1", "pay/db 2", "pay/db 3")

	d.expireGrant(prefix, "org3", d.Companies[2].ClientConfigPath)
	d.expireGrant(prefix, "org1/expiring", expiringConfig)
	content = putValues("4")
	requireValues(removed, content, "pay/db 1", "pay/db 2")
	requireValues(expiring, content, "pay/db 1", "pay/db 2", "pay/db 3")
}

// expireGrant returns once the expiry has ended a watch of the grantee, whose configuration is at configPath.
func (d *drill) expireGrant(prefix, grantee, configPath string) {
	// On a loaded machine, a short lifetime can end before the grant is ordered, which is then invalid.
	for lifetime := time.Second; ; lifetime *= 2 {
		result := d.RunCommand(0, "namespace", "grant", prefix, grantee, "--ttl", lifetime.String())
		if result.ExitStatus != 2 || lifetime > time.Minute {
			require.Zero(d.t, result.ExitStatus)
			break
		}
	}
	require.Equal(d.t, 5, d.RunCommand(0, "kv", "watch", prefix, "--config", configPath).ExitStatus)
}

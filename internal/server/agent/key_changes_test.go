package agent

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
)

func TestReplacedVersionPrecedesGapOfRestore(t *testing.T) {
	put := client.Change{Kind: client.ChangePut, Version: 1<<50 + 1}
	metadata := client.KeyMetadata{Versions: []client.VersionInfo{{Version: 6}, {Version: 7}, {Version: put.Version}}}
	version, err := findReplacedVersion(put, 6, metadata)
	require.NoError(t, err)
	require.Equal(t, uint64(7), version)

	metadata.Versions = metadata.Versions[2:]
	_, err = findReplacedVersion(put, 6, metadata)
	require.Error(t, err, "the version is pruned, so the subscription must end")
}

// onceDeniedReader denies the first read of metadata.
type onceDeniedReader struct {
	keyReader
	hasDenied     bool
	permissions   client.Permission
	permissionErr error
}

func (r *onceDeniedReader) GetMetadata(context.Context, string) (client.KeyMetadata, error) {
	if !r.hasDenied {
		r.hasDenied = true
		return client.KeyMetadata{}, client.ErrDenied
	}
	return client.KeyMetadata{CurrentVersion: 1}, nil
}

func (r *onceDeniedReader) GetPermissions(context.Context, string) (client.Permission, error) {
	return r.permissions, r.permissionErr
}

func TestChangeIsOmittedOnlyWithoutReadPermission(t *testing.T) {
	puts := []client.Change{{Key: "org1/default/key", Kind: client.ChangePut, Version: 1}}
	changes, err := readKeyChanges(t.Context(), &onceDeniedReader{}, time.Minute, puts)
	require.NoError(t, err)
	require.Empty(t, changes)

	changes, err = readKeyChanges(t.Context(), &onceDeniedReader{permissions: client.PermissionRead}, time.Minute, puts)
	require.NoError(t, err)
	require.Len(t, changes, 1)

	_, err = readKeyChanges(t.Context(), &onceDeniedReader{permissionErr: client.ErrDenied}, time.Minute, puts)
	require.ErrorIs(t, err, client.ErrDenied, "a refused certificate must end the subscription")
}

// onceLimitedReader refuses the first read of metadata for the request quota.
type onceLimitedReader struct {
	keyReader
	hasRefused bool
}

func (r *onceLimitedReader) GetMetadata(context.Context, string) (client.KeyMetadata, error) {
	if !r.hasRefused {
		r.hasRefused = true
		return client.KeyMetadata{}, errors.Join(client.ErrRateLimited, hostapi.ErrRateLimited)
	}
	return client.KeyMetadata{CurrentVersion: 1}, nil
}

func TestReadOfChangedKeyWaitsForRequestQuota(t *testing.T) {
	puts := []client.Change{{Key: "org1/default/key", Kind: client.ChangePut, Version: 1}}
	changes, err := readKeyChanges(t.Context(), &onceLimitedReader{}, time.Minute, puts)
	require.NoError(t, err)
	require.Len(t, changes, 1)
}

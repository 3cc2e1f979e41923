package backup

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f fixture) verifyContent(t *testing.T, content []byte) error {
	path := filepath.Join(f.directory, "candidate.backup")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := Open(path, f.trust)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.VerifyChunks(t.Context(), nil)
}

func TestBackupWithOneAlteredByteIsRefused(t *testing.T) {
	f := loadFixture(t, wire.FormatVersion)
	content := readFile(t, f.backupPath)
	require.NoError(t, f.verifyContent(t, content))
	_, headerBytes, err := readHeader(bytes.NewReader(content))
	require.NoError(t, err)
	for offset := range content {
		isNearBoundary := offset < 64 || max(offset-headerBytes, headerBytes-offset) < 64 || offset >= len(content)-64
		if isNearBoundary || offset%61 == 0 {
			altered := bytes.Clone(content)
			altered[offset] ^= 1 << (offset % 8)
			require.ErrorIs(t, f.verifyContent(t, altered), ErrInvalidBackup, "offset=%d", offset)
		}
	}
	for _, resized := range [][]byte{nil, content[:10], content[:headerBytes-1], content[:headerBytes], content[:len(content)-1], append(bytes.Clone(content), 0)} {
		require.ErrorIs(t, f.verifyContent(t, resized), ErrInvalidBackup, "length=%d", len(resized))
	}
}

// The header's digest is no signature, so these alterations recompute it.
func TestBackupWithAlteredCertificateIsRefused(t *testing.T) {
	f := loadFixture(t, wire.FormatVersion)
	content := readFile(t, f.backupPath)
	exportPath := filepath.Join(f.directory, "export.backup")
	_, err := f.Export(t.Context(), exportPath, mvcc.Latest, nil)
	require.NoError(t, err)
	laterHeader, _, err := readHeader(bytes.NewReader(readFile(t, exportPath)))
	require.NoError(t, err)
	for name, test := range map[string]struct {
		alter    func(header *wire.BackupHeader, certificate *wire.CheckpointCertificate)
		expected error
	}{
		"q-1 signatures": {func(_ *wire.BackupHeader, c *wire.CheckpointCertificate) {
			c.Signatures, c.Chains = c.Signatures[:4], c.Chains[:4]
		}, membership.ErrTooFewSignatures},
		"repeated signer": {func(_ *wire.BackupHeader, c *wire.CheckpointCertificate) {
			c.Signatures[1], c.Chains[1] = c.Signatures[0], c.Chains[0]
		}, membership.ErrDuplicateMember},
		"another state":     {func(h *wire.BackupHeader, _ *wire.CheckpointCertificate) { h.Manifest = laterHeader.Manifest }, membership.ErrInvalidSignature},
		"uncertified keys":  {func(_ *wire.BackupHeader, c *wire.CheckpointCertificate) { slices.Reverse(c.Chains) }, ErrInvalidBackup},
		"empty certificate": {func(_ *wire.BackupHeader, c *wire.CheckpointCertificate) { c.Reset() }, membership.ErrInvalidEpoch},
	} {
		header, headerBytes, err := readHeader(bytes.NewReader(content))
		require.NoError(t, err)
		test.alter(header, header.Certificate)
		require.ErrorIs(t, f.verifyContent(t, append(encodeHeader(header), content[headerBytes:]...)), test.expected, name)
	}
	for _, path := range []string{f.backupPath, exportPath} {
		_, err = Open(path, &config.Trust{ClusterID: wire.Digest{1}, Members: f.trust.Members})
		require.ErrorIs(t, err, ErrInvalidBackup, "another cluster")
	}
}

func TestFailedWriteLeavesNoFile(t *testing.T) {
	f, outputDirectory := loadFixture(t, wire.FormatVersion), t.TempDir()
	header, _, err := readHeader(bytes.NewReader(readFile(t, f.backupPath)))
	require.NoError(t, err)
	readWrongChunk := func(int) ([]byte, error) { return []byte("wrong"), nil }
	_, err = writeFile(t.Context(), filepath.Join(outputDirectory, "file"), header, f.trust, readWrongChunk, nil)
	require.ErrorIs(t, err, ErrInvalidBackup)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = f.Export(ctx, filepath.Join(outputDirectory, "file"), mvcc.Latest, nil)
	require.ErrorIs(t, err, context.Canceled)
	entries, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func FuzzBackupHeader(fuzz *testing.F) {
	f := loadFixture(fuzz, wire.FormatVersion)
	seed, _, err := readHeader(bytes.NewReader(readFile(fuzz, f.backupPath)))
	require.NoError(fuzz, err)
	fuzz.Add(wire.Encode(seed))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		header, file := &wire.BackupHeader{}, &File{}
		if header.UnmarshalVT(encoded) == nil && file.acceptHeader(header, 0, f.trust) == nil && header.Certificate != nil {
			require.Equal(t, f.expected["backup"].StateDigest, file.StateDigest)
		}
	})
}

func FuzzRestorePlanAndApproval(fuzz *testing.F) {
	f := loadFixture(fuzz, wire.FormatVersion)
	source, err := f.OpenSource(f.backupPath)
	require.NoError(fuzz, err)
	seed, err := membership.DecodeRestorePlan(wire.Encode(f.buildPlan(source, source.Time)))
	require.NoError(fuzz, err)
	require.NoError(fuzz, source.Close())
	body := wire.Encode(&wire.RestoreApprovalBody{Company: "org1"})
	fuzz.Add(seed.Encoded, wire.Encode(&wire.RestoreApproval{FormatVersion: wire.FormatVersion, Body: body, Signature: make([]byte, 64)}))
	fuzz.Fuzz(func(t *testing.T, encodedPlan, approval []byte) {
		if plan, err := membership.DecodeRestorePlan(encodedPlan); err == nil {
			_, err = membership.BuildRestoredGenesis(plan, [][]byte{approval})
			require.Error(t, err)
		}
	})
}
